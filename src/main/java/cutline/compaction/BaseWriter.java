package cutline.compaction;

import com.google.common.base.Suppliers;
import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.Base;
import cutline.archive.Draft;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Layer;
import cutline.archive.Layers;
import cutline.archive.LedgerState;
import cutline.archive.Withdrawal;
import cutline.archive.Withdrawals;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.compaction.LayersWriter.Written;
import cutline.past.DocumentSum;
import cutline.past.FillSums;
import cutline.retention.Needs;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.store.MissingObject;
import cutline.store.StoreAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Folds a base and the log after it into a new base, and lets go of the bases and layers that have expired. */
public final class BaseWriter {
    /** At full pace a step of the usual size would take little longer than its round trips. */
    private static final int IMPORT_STEPS_IN_ONE = 8;

    private static final int PIECE_SHARES_WORTH_KEEPING = 4;

    private final Archive archive;
    private final Group group;
    private final LayersWriter writer;
    private final RunReader reader;
    private final long pieceBytes;
    private final int piecesAtOnce;
    private final Function<StoreAddress, Archive> otherStores;
    private final Consumer<Map<UUID, DocumentSum>> onFillsFolded;
    private final BasesAfterRestores afterRestores;
    private final Map<Base, BaseRule> rules = new HashMap<>();
    private @Nullable Attempt attempt;
    private ImportProgress importProgress = ImportProgress.NONE;

    private record Plan(Base source, ClusterTime time) {}

    /** The base that is being written. {@code from} will be its {@link Base#from}. */
    private record Attempt(List<String> inputs, ClusterTime from, Rewrite rewrite, FullPace fullPace, FillSums sums) {}

    /** Of the base for which the times after a restore from another store wait. The total is an estimate. */
    record ImportProgress(long bytesDone, long bytesTotal) {
        static final ImportProgress NONE = new ImportProgress(0, 0);
    }

    /** On one thread, for a store whose restores all came from itself. */
    public BaseWriter(Archive archive, Group group, LayersWriter writer, long pieceBytes) {
        this(
                archive,
                group,
                writer,
                pieceBytes,
                1,
                other -> {
                    throw new Refused(other.describe() + " is out of reach");
                },
                _ -> {});
    }

    /**
     * @param otherStores opens a store that a restore by files came from
     * @param onFillsFolded gets the sums of a restore's collections, if this alone has written the base that takes them in
     */
    public BaseWriter(
            Archive archive,
            Group group,
            LayersWriter writer,
            long pieceBytes,
            int piecesAtOnce,
            Function<StoreAddress, Archive> otherStores,
            Consumer<Map<UUID, DocumentSum>> onFillsFolded) {
        this.onFillsFolded = onFillsFolded;
        this.archive = archive;
        this.group = group;
        this.writer = writer;
        this.reader = new RunReader(archive.store());
        this.pieceBytes = pieceBytes;
        this.piecesAtOnce = piecesAtOnce;
        this.otherStores = otherStores;
        this.afterRestores = new BasesAfterRestores(archive, reader, otherStores);
    }

    /** Writes one piece of the base that is due. False if none is. */
    public boolean step() {
        return step(ClusterTime.MIN);
    }

    /** The same for a group whose log has ended, in a cluster that has reached {@code present}. */
    boolean step(ClusterTime present) {
        LedgerState ledger = archive.contents();
        GroupView view = archive.group(group, ledger);
        // A store can answer a listing with nothing for a while.
        if (view.seemsToLackItsLog()
                || (view.layers().equals(Layers.EMPTY) && !writer.state().equals(Layers.EMPTY))) {
            return false;
        }
        Supplier<List<Withdrawal>> withdrawn = Suppliers.memoize(archive.withdrawals()::read);
        Needs needs = Needs.of(view, ledger.floor());
        writer.commit(needs::trim, List.of());
        rules.keySet().retainAll(needs.bases());
        Optional<BasesAfterRestores.Pending> pending = afterRestores.next(ledger, view);
        Optional<Plan> plan = (pending.isPresent()
                        ? planFor(pending.get(), view)
                        : planByRule(needs, view, withdrawn).or(() -> planAtFloor(ledger.floor(), present, view)))
                // A base folded from bad history would be of no use, and an older release would read it.
                .filter(_ -> Withdrawals.awaitingImage(withdrawn.get(), view).stream()
                        .allMatch(bad ->
                                pending.filter(awaited -> awaited.mends(bad)).isPresent()));
        if (plan.isEmpty()) {
            attempt = null;
            importProgress = ImportProgress.NONE;
            writer.commit(state -> state.withBaseDraft(null), List.of());
            return false;
        }
        boolean isImport = pending.filter(each -> each.awaited().kind() == AwaitedBase.Kind.IMPORT)
                .isPresent();
        try {
            Runnable piece = () -> writePiece(plan.get(), view, ledger.floor(), isImport);
            pending.ifPresentOrElse(
                    awaited -> afterRestores.attempt(awaited, view.log().settled(), piece), piece);
        } catch (Failure unreadable) {
            // A layer may have been merged away since the rewrite began. The next try looks its sources up again.
            attempt = null;
            throw unreadable;
        }
        return true;
    }

    ImportProgress importProgress() {
        return importProgress;
    }

    /** Whether it is in the middle of a base for which no time waits. */
    boolean canRest() {
        return attempt != null && importProgress.equals(ImportProgress.NONE);
    }

    private static Optional<Plan> planFor(BasesAfterRestores.Pending pending, GroupView view) {
        return view.coverage()
                .baseFor(pending.time())
                .filter(_ -> pending.isDue())
                .map(base -> new Plan(base, pending.time()));
    }

    /** Newest first, and not from what is known to be damaged, so that one lost object holds up no other base. */
    private Optional<Plan> planByRule(Needs needs, GroupView view, Supplier<List<Withdrawal>> withdrawn) {
        Predicate<Base> isSound = base -> withdrawn.get().stream().noneMatch(each -> each.damages(base, view));
        for (Base base : needs.bases().reversed()) {
            try {
                Optional<Plan> plan = planAfter(base, view);
                if (plan.isPresent() && isSound.test(base)) {
                    return plan;
                }
            } catch (Damaged | MissingObject unreadable) {
                if (isSound.test(base)) {
                    throw unreadable;
                }
            }
        }
        return Optional.empty();
    }

    /** Not from history that was found bad: to an older release, a base at the floor has mended it. */
    private Optional<Plan> planAtFloor(ClusterTime floor, ClusterTime present, GroupView view) {
        return view.coverage()
                .baseFor(floor)
                .filter(base -> ErasureDeadline.callsForBaseAt(
                        floor, present.max(view.log().settled()), base, view))
                .filter(base -> archive.withdrawals().read().stream()
                        .noneMatch(each -> each.cause() != null && each.cause().mayEnter(base, floor, view)))
                .filter(_ -> !new Images(reader, view.sourcesAt(floor)).hasFills())
                .map(base -> new Plan(base, floor));
    }

    /** Nothing is due once a later base has taken over, or where the log does not lead. */
    private Optional<Plan> planAfter(Base base, GroupView view) {
        Predicate<ClusterTime> serves = time -> view.coverage().baseFor(time).equals(Optional.of(base));
        List<Layer> served = view.layers().layers().stream()
                .takeWhile(layer -> !layer.newest().isAfter(base.time()) || serves.test(layer.newest()))
                .toList();
        Draft draft = writer.state().baseDraft();
        Optional<ClusterTime> time = draft != null && draft.inputs().contains(base.manifest())
                ? Optional.of(draft.time())
                : rules.computeIfAbsent(base, _ -> ruleFor(base, view))
                        .nextTime(served, at -> Images.withBlanks(reader, view.sourcesAt(at)));
        // The draft may be of an awaited base that was given up.
        return time.filter(serves)
                .filter(at -> !new Images(reader, view.sourcesAt(at)).hasFills())
                .map(at -> new Plan(base, at));
    }

    /** A base by release 0.1.0 is written again while what it was made of can still mend it. */
    private BaseRule ruleFor(Base base, GroupView view) {
        BaseRule rule = new BaseRule(base, view.runsOf(base.manifest()));
        if (view.isCompacted(base) && view.sourcesAt(base.time()).mayHoldWrongIds()) {
            rule.makeDue();
        }
        return rule;
    }

    private void writePiece(Plan plan, GroupView view, ClusterTime floor, boolean isImport) {
        Attempt current = attemptAt(plan, view, floor);
        Rewrite rewrite = current.rewrite();
        Written written = isImport
                ? rewrite.writePieces(writer, IMPORT_STEPS_IN_ONE * piecesAtOnce, current.fullPace()::write)
                : rewrite.writePieces(writer, piecesAtOnce);
        long done = RunRef.rawBytes(written.runs());
        importProgress = isImport && !rewrite.isDone()
                ? new ImportProgress(done, done + rewrite.bytesLeft())
                : ImportProgress.NONE;
        if (rewrite.isDone()) {
            attempt = null;
            Map<UUID, DocumentSum> sums = current.sums().byCollection();
            if (rewrite.isFromStart() && !sums.isEmpty()) {
                onFillsFolded.accept(sums);
            }
            Base base = new Base(
                    group.id(),
                    plan.source().epoch(),
                    current.from(),
                    plan.time(),
                    written.manifest(),
                    RunRef.rawBytes(written.runs()),
                    RunRef.storedBytes(written.runs()),
                    view.lineOf(plan.source()));
            // In the same link, as nothing would overrule them once this base has let their copy expire.
            List<Base> outdone = view.overruledStandIns().stream()
                    .filter(old -> !old.time().isBefore(base.time()))
                    .toList();
            writer.commit(state -> state.withBase(base).expiring(outdone, ClusterTime.MIN), written.objects());
        } else {
            writer.commit(state -> state.withBaseDraft(rewrite.draft(written)), written.objects());
        }
    }

    private Attempt attemptAt(Plan plan, GroupView view, ClusterTime floor) {
        Base source = plan.source();
        Draft saved = writer.state().baseDraft();
        if (attempt == null
                || !attempt.inputs().contains(source.manifest())
                || !attempt.rewrite().canGoOn(attempt.inputs(), plan.time(), saved)) {
            FillSums sums = new FillSums();
            Images images = new Images(reader, view.sourcesAt(plan.time()).reaching(otherStores), sums);
            Optional<Patch> patch = images.hasFills()
                    ? Patch.of(source, images, view, floor, pieceBytes / PIECE_SHARES_WORTH_KEEPING)
                    : Optional.empty();
            // No release may take the draft of a patch for that of a whole base.
            List<String> inputs = patch.isPresent() ? List.of(source.manifest(), "patch") : List.of(source.manifest());
            attempt = new Attempt(
                    inputs,
                    patch.isPresent() ? source.from() : plan.time(),
                    new Rewrite(
                            archive.store(),
                            inputs,
                            plan.time(),
                            patch.isPresent() ? patch.get() : images,
                            saved,
                            pieceBytes),
                    new FullPace(archive.store(), images, pieceBytes),
                    sums);
        }
        return attempt;
    }
}
