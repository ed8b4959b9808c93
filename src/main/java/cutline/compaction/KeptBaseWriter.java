package cutline.compaction;

import static java.util.Objects.requireNonNull;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.archive.Draft;
import cutline.archive.Group;
import cutline.archive.KeptBackup;
import cutline.archive.Layers;
import cutline.archive.Window;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Fenced;
import cutline.base.OldWording;
import cutline.chain.Chain;
import cutline.fold.CatalogEntry;
import cutline.past.UnfinishedDrops;
import cutline.run.RunReader;
import cutline.run.RunRef;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a group's base for each backup that has been chosen to outlive the log. The leading group also writes those of
 * shards that have been removed since, which have no compactor.
 */
public final class KeptBaseWriter {
    private static final Set<String> ACCOUNTS = Set.of("admin.system.users", "admin.system.roles");

    private final Archive archive;
    private final Group group;
    private final Runnable progressed;
    private final long pieceBytes;
    private final int piecesAtOnce;
    private @Nullable Attempt attempt;

    private record Task(KeptBackup backup, Group group) {}

    /** {@code rewrite} is null before its first piece, and after a failure. */
    private record Attempt(
            Task task, LayersWriter writer, @Nullable Rewrite rewrite) {}

    /** {@code progressed} is called often, and may throw to stop the work. */
    public KeptBaseWriter(Archive archive, Group group, Runnable progressed, long pieceBytes, int piecesAtOnce) {
        this.archive = archive;
        this.group = group;
        this.progressed = progressed;
        this.pieceBytes = pieceBytes;
        this.piecesAtOnce = piecesAtOnce;
    }

    /** Writes one piece of the oldest base that is due. False if none is. */
    public boolean step() {
        Optional<Task> due = archive.keptBackups().read().unwritten().stream()
                .flatMap(backup -> groupsToWrite(backup).stream().map(each -> new Task(backup, each)))
                .filter(task -> chainOf(task).tail().state().bases().isEmpty())
                .filter(task -> archive.withdrawals().read().stream()
                        .noneMatch(each -> each.endsKeptBackupAt(task.backup().time())))
                .findFirst();
        if (due.isEmpty()) {
            attempt = null;
            return false;
        }
        try {
            writePiece(due.get());
            return true;
        } catch (Fenced overtaken) {
            // This chain's token is not the lease's, so its loss must not end the attempt.
            attempt = null;
            progressed.run();
            return false;
        }
    }

    private List<Group> groupsToWrite(KeptBackup backup) {
        if (!group.leads()) {
            return backup.groups().stream().filter(group::equals).toList();
        }
        Window window = archive.view().window();
        List<Group> today = window.spans().isEmpty()
                ? backup.groups()
                : window.groupsAt(window.spans().getLast().to());
        return backup.groups().stream()
                .filter(each -> each.equals(group) || !today.contains(each))
                .toList();
    }

    private void writePiece(Task task) {
        Attempt current = attempt != null && attempt.task().equals(task) ? attempt : begin(task);
        LayersWriter writer = current.writer();
        if (!writer.state().bases().isEmpty()) {
            return;
        }
        // After a failure the sources are looked up again, as a layer may have been merged away.
        attempt = new Attempt(task, writer, null);
        Rewrite rewrite = current.rewrite() != null
                ? current.rewrite()
                : rewriteOf(task, writer.state().baseDraft());
        if (rewrite == null) {
            return;
        }
        LayersWriter.Written written = rewrite.writePieces(writer, piecesAtOnce);
        ClusterTime time = task.backup().time();
        if (rewrite.isDone()) {
            Base base = new Base(
                    task.group().id(),
                    0,
                    time,
                    time,
                    written.manifest(),
                    RunRef.rawBytes(written.runs()),
                    RunRef.storedBytes(written.runs()));
            writer.commit(state -> state.withBase(base), written.objects());
        } else {
            writer.commit(state -> state.withBaseDraft(rewrite.draft(written)), written.objects());
            attempt = new Attempt(task, writer, rewrite);
        }
    }

    private Attempt begin(Task task) {
        Chain<Layers, RunRef> chain = chainOf(task);
        return new Attempt(
                task,
                new LayersWriter(chain.takeOver(chain.tail().token() + 1, "keeper " + UUID.randomUUID()), progressed),
                null);
    }

    /** Any base and log give the same documents at one time, so a draft is good whichever it was folded from. */
    private @Nullable Rewrite rewriteOf(Task task, @Nullable Draft draft) {
        ClusterTime time = task.backup().time();
        ArchiveView view = archive.view();
        RunReader reader = new RunReader(archive.store());
        if (task.backup().outcome().heldUntil().isPresent()
                && view.withdrawnOnRecord().stream()
                        .anyMatch(each -> each.isForDamage()
                                && each.contains(time)
                                && requireNonNull(each.cause())
                                        .group()
                                        .equals(task.group().id()))) {
            return salvage(task, reader, draft);
        }
        KeptImages images = new KeptImages(
                Images.of(task.backup(), reader, view.group(task.group().id()).orElseThrow()),
                UnfinishedDrops.of(view, task.backup(), task.group(), reader));
        return new Rewrite(archive.store(), images.inputs(), time, images, draft, pieceBytes);
    }

    /** Null if nothing is left of any group. What is lost is withdrawn before any base can lack it. */
    private @Nullable Rewrite salvage(Task task, RunReader reader, @Nullable Draft draft) {
        Instant now =
                archive.group(task.group(), archive.contents()).log().settled().instant();
        ClusterTime time = task.backup().time();
        String loss = task.backup().id() + " of " + task.group().name() + ", an object was damaged before it was kept";
        Optional<Salvage> rest = Salvage.of(task.backup(), archive, task.group(), reader);
        if (rest.isEmpty() && task.backup().groups().size() == 1) {
            archive.withdrawals()
                    .withdraw(new Withdrawal(
                            time.previous(),
                            time,
                            null,
                            OldWording.IN_KEPT_BACKUP + loss,
                            now,
                            null,
                            Withdrawal.Ground.KEPT_BACKUP));
            return null;
        }
        // Not the reason for a damaged base: this one's objects are sound, and 'verify' or a copy would put the times
        // back.
        Function<@Nullable String, Withdrawal> of =
                scope -> new Withdrawal(time.previous(), time, scope, "in backup " + loss, now, null);
        if (rest.isEmpty()) {
            withdrawOnce(Stream.of(of.apply(null)));
            return new Rewrite(archive.store(), List.of("no catalog"), time, new LostCatalog(time), draft, pieceBytes);
        }
        // No restore reads the accounts or the version of a shard.
        Stream<Withdrawal> lost = rest.get().lost().stream()
                .map(CatalogEntry::namespace)
                .filter(namespace -> task.group().leads() || !namespace.startsWith("admin."))
                .map(namespace -> of.apply(scopeFor(namespace)));
        withdrawOnce(Stream.concat(lost, rest.get().inDoubt().stream().map(of)));
        return new Rewrite(archive.store(), rest.get().inputs(), time, rest.get(), draft, pieceBytes);
    }

    private void withdrawOnce(Stream<Withdrawal> withdrawals) {
        List<Withdrawal> known = archive.withdrawals().read();
        archive.withdrawals()
                .withdraw(withdrawals
                        .distinct()
                        .filter(found -> known.stream()
                                .noneMatch(each -> each.reason().equals(found.reason()) && each.covers(found)))
                        .toList());
    }

    /** Null if every restore needs it. Only one with {@code --users} needs the accounts. */
    private static @Nullable String scopeFor(String namespace) {
        return ACCOUNTS.contains(namespace) ? namespace : Withdrawal.scopeFor(namespace);
    }

    private Chain<Layers, RunRef> chainOf(Task task) {
        return archive.keptBase(task.backup().id(), task.group().id());
    }
}
