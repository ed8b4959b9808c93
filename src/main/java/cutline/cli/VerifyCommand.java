package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.BadHistory;
import cutline.archive.Group;
import cutline.archive.Span;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.base.Units;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.cli.output.ProgressLine;
import cutline.inspect.LiveComparison;
import cutline.inspect.ObjectCheck;
import cutline.inspect.ObjectCheck.Damage;
import cutline.inspect.RecordCheck;
import cutline.inspect.TrialFold;
import cutline.mongo.Access;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.mongo.Server;
import cutline.past.ClusterAt;
import cutline.past.Reading;
import cutline.selfcheck.DamageSearch;
import cutline.selfcheck.KeptBaseSearch;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        description = "Check everything that a backup, or every restorable time, needs; compare it with the cluster.",
        footer = {
            "%nExamples:",
            "  cutline verify",
            "  cutline verify 20270105-140000-3fa9c1 --from s3://backups/prod   # needs no cluster",
            "  cutline verify --from s3://backups/prod --time T   # after a restore to T"
        })
final class VerifyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ID", arity = "0..1", description = "One backup. Default: every restorable time.")
    @Nullable
    String id;

    @Option(names = "--store-only", description = "Do not read the cluster's data.")
    boolean storeOnly;

    @Option(names = "--agents", description = "Only check the stored objects, each group's by one of its own agents.")
    boolean byAgents;

    @Option(
            names = "--time",
            paramLabel = "TIME",
            description = "Only compare the cluster, as it is now, with the store at this time.")
    @Nullable
    ClusterTime restoredTo;

    @Option(names = "--only", paramLabel = "PATTERN", description = "With --time, only this. May be repeated.")
    List<String> only = new ArrayList<>();

    @Option(names = "--except", paramLabel = "PATTERN", description = "With --time, not this. May be repeated.")
    List<String> except = new ArrayList<>();

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    private final List<String> lines = new ArrayList<>();
    private final BsonDocument json = new BsonDocument();

    @Override
    public Integer call() {
        if (byAgents && (id != null || store.from().isPresent())) {
            throw new WrongUsage("--agents checks all of the cluster's own store; leave out the ID and --from");
        }
        ClusterTime time = restoredTo;
        if (time != null) {
            if (id != null || storeOnly || byAgents) {
                throw new WrongUsage(
                        "--time compares the cluster with one time; leave out the ID, --store-only and --agents");
            }
            requireLoginToCompare();
            return new VerifyRestored(store, new NameOptions(only, except), output).run(time);
        }
        if (!only.isEmpty() || !except.isEmpty()) {
            throw new WrongUsage("--only and --except go with --time");
        }
        if (store.from().isPresent() && store.cluster().isTyped() && !storeOnly) {
            throw new Refused("verify cannot compare a cluster with another store unless --time says which time it"
                    + " should hold. To check that store alone, give --store-only");
        }
        boolean sound;
        try (ObjectStore opened = store.open();
                ProgressLine progress = output.progress()) {
            Archive archive = new Archive(opened);
            boolean live = !storeOnly && !byAgents && store.from().isEmpty();
            if (live) {
                requireLoginToCompare();
            }
            sound = byAgents ? askAgents(archive, progress) : checkObjects(archive, progress);
            sound &= checkRecords(archive);
            if (sound && !byAgents && (id != null || !live)) {
                fold(opened, progress);
            }
            sound = sound && (!live || compare(archive, progress));
            if (!live) {
                lines.add("Nothing was compared with a cluster.");
            }
        }
        BsonDocument result = Json.object("id", id, "state", sound ? "done" : "failed");
        result.putAll(json);
        output.result(result, String.join("\n", lines));
        return sound ? ExitStatus.DONE : ExitStatus.FAILED;
    }

    /** First, as reading the store can take hours. */
    private void requireLoginToCompare() {
        if (!store.cluster().read(cluster -> Access.BACKUP.isHeldOn(cluster.config()))) {
            throw new Refused("comparing with the cluster takes a MongoDB user with the role " + Access.BACKUP.role()
                    + ", such as the agents'; with this one, give --store-only or --agents");
        }
    }

    private boolean askAgents(Archive archive, ProgressLine progress) {
        try (Cluster cluster = store.cluster().connect()) {
            StoreAddress address =
                    Failovers.read(cluster.control()::requireSettings).store();
            VerifyByAgents.Checked checked =
                    new VerifyByAgents(cluster.control(), address, archive, new SystemClock()).run(progress);
            List<String> reasons =
                    checked.bad().stream().map(Withdrawal::reason).distinct().toList();
            json.putAll(Json.object("time", checked.through(), "groups", checked.groups(), "withdrawn", reasons));
            lines.add("The agents of %s have read the images and layers that were stored by %s."
                    .formatted(
                            Units.count(checked.groups(), "group"),
                            checked.through().describe()));
            reasons.forEach(reason -> lines.add("WITHDRAWN: " + reason));
            return reasons.isEmpty();
        }
    }

    private boolean checkObjects(Archive archive, ProgressLine progress) {
        ObjectCheck check = new ObjectCheck((done, total) -> progress.update("reading the store", done, total));
        ArchiveView view = archive.view().ignoringWithdrawals();
        List<Withdrawal> known = view.withdrawnOnRecord();
        List<Damage> damage = check.check(view, times(view));
        if (!damage.isEmpty()) { // Compaction may only have replaced what seems to be missing.
            view = archive.view().ignoringWithdrawals();
            damage = check.check(view, times(view));
        }
        json.putAll(Json.object(
                "objects",
                check.soundRuns(),
                "bytes",
                check.soundBytes(),
                "damaged",
                damage.stream().map(VerifyCommand::json).toList()));
        lines.add("%d stored objects (%s) are sound.".formatted(check.soundRuns(), Units.bytes(check.soundBytes())));
        for (Damage each : damage) {
            lines.add("DAMAGED, in group %s: %s".formatted(each.group(), each.problem()));
            each.times()
                    .forEach(span -> lines.add("  affects " + span.from().describe() + " to "
                            + span.to().describe()));
        }
        if (!damage.isEmpty()) {
            withdraw(damage, view);
        }
        if (id == null) {
            putBackMended(known, damage, view.ledger().floor());
        }
        if (id != null && damage.isEmpty()) {
            archive.view().groupsAt(times(view).getFirst().to()); // Refuses a backup whose time is withdrawn.
        }
        return damage.isEmpty();
    }

    private boolean checkRecords(Archive archive) {
        ClusterTime from = id == null ? ClusterTime.MIN : Past.timeOfBackup(archive.viewOnDemand(), id);
        List<Damaged> lost = RecordCheck.lost(archive, from);
        List<BsonDocument> records = lost.stream()
                .map(each -> Json.object("object", each.key(), "problem", each.getMessage()))
                .toList();
        json.putAll(Json.object("damagedRecords", records));
        lost.forEach(each -> lines.add("DAMAGED, with no sound copy: " + each.getMessage()));
        return lost.isEmpty();
    }

    private void withdraw(List<Damage> damage, ArchiveView view) {
        record("Those times are withdrawn, and the agents copy again whatever has no sound image.", own -> {
            for (Group group : view.ledger().groups()) {
                Set<String> objects = damage.stream()
                        .filter(each -> each.group().equals(group.name()))
                        .map(Damage::object)
                        .collect(Collectors.toSet());
                if (!objects.isEmpty()) {
                    new DamageSearch(own, group, new SystemClock()).among(objects);
                    new KeptBaseSearch(own, group, new SystemClock()).among(objects);
                }
            }
        });
    }

    /** {@code known} were withdrawn before every object was read, and {@code damage} is what that found. */
    private void putBackMended(List<Withdrawal> known, List<Damage> damage, ClusterTime floor) {
        List<BadHistory> mended = new ArrayList<>();
        for (Withdrawal withdrawn : known) {
            BadHistory cause = withdrawn.cause();
            if (cause != null
                    && withdrawn.isForDamage()
                    && damage.stream()
                            .flatMap(each -> each.times().stream())
                            .noneMatch(span -> span.to().isAfter(cause.after())
                                    && !span.from().isAfter(withdrawn.through()))) {
                mended.add(cause);
            }
        }
        // Above the floor, a kept backup's time is read from the log, and not from its own bases.
        List<Withdrawal> kept = known.stream()
                .filter(each ->
                        each.endsKeptBackupAt(each.through()) && each.through().isBefore(floor))
                .filter(each -> damage.stream()
                        .flatMap(found -> found.times().stream())
                        .noneMatch(span -> each.contains(span.to())))
                .toList();
        if (!mended.isEmpty() || !kept.isEmpty()) {
            record("Times that were withdrawn as damaged are sound, and can be restored again.", own -> {
                own.withdrawals().forget(mended);
                own.withdrawals().remove(kept);
            });
        }
    }

    /** One router's word withdraws nothing: that takes a second member's, which the agents ask for. */
    private void askForImages(Map<Group, ClusterTime> groups) {
        record(
                "The agents copy those groups again. Use 'cutline withdraw' for the times before that.",
                own -> groups.forEach((group, time) -> own.withdrawals()
                        .report(
                                new BadHistory(group.id(), BadHistory.Kind.WRONG, ClusterTime.MAX, time),
                                null,
                                "'cutline verify' found that the store differs from " + group.name(),
                                Instant.now())));
    }

    /** Notes a result in the cluster's own store. One that is named by {@code --from} is only read. */
    private void record(String outcome, Consumer<Archive> change) {
        if (store.from().isPresent()) {
            lines.add("With --from, the store's window is left as it is.");
            return;
        }
        try (ObjectStore own = store.openToChange()) {
            change.accept(new Archive(own));
            lines.add(outcome);
        } catch (StoreUnavailable | Refused e) {
            lines.add("This could not be noted in the store: " + e.getMessage());
        }
    }

    private void fold(ObjectStore opened, ProgressLine progress) {
        TrialFold.Result folded = Reading.of(
                opened,
                view -> TrialFold.run(
                        ClusterAt.of(view, times(view).getLast().to()).withErased(),
                        name -> progress.update("folding " + name, 0, 0)));
        json.putAll(Json.object("time", folded.time(), "documents", folded.documents()));
        lines.add("They give %d documents at %s."
                .formatted(folded.documents(), folded.time().describe()));
    }

    private boolean compare(Archive archive, ProgressLine progress) {
        try (Cluster cluster = store.cluster().connect()) {
            Server router =
                    Failovers.read(() -> cluster.router(cluster.connector().hosts()));
            LiveComparison comparison =
                    new LiveComparison(archive, router, new SystemClock(), LiveComparison.PIECE_BYTES);
            LiveComparison.Result result = comparison.run(name -> progress.update("comparing " + name, 0, 0));
            json.put(
                    "live",
                    Json.object(
                            "documents",
                            result.documents(),
                            "differences",
                            result.differences(),
                            "skipped",
                            result.skipped()));
            lines.add(result.documents() + " documents equal the cluster's own snapshot, byte for byte.");
            result.skipped().forEach(skipped -> lines.add("Not compared: " + skipped));
            result.differences().forEach(difference -> lines.add("DIFFERENT: " + difference));
            if (!comparison.differingGroups().isEmpty()) {
                askForImages(comparison.differingGroups());
            }
            if (!result.complete()) {
                lines.add("INCOMPLETE: not everything could be compared. If the log is behind, see 'cutline status'.");
            }
            return result.differences().isEmpty() && result.complete();
        }
    }

    private List<Span> times(ArchiveView view) {
        if (id == null && !view.restorable().isEmpty()) {
            return view.restorable(); // Only kept backups, if all that was not locked has been wiped.
        }
        ClusterTime time = id == null ? Reading.newest(view) : Past.timeOfBackup(view, id);
        view.groupsAt(time); // Refuses a backup whose time can no longer be restored.
        return List.of(new Span(time, time));
    }

    private static BsonDocument json(Damage damage) {
        return Json.object(
                "object",
                damage.object(),
                "group",
                damage.group(),
                "problem",
                damage.problem(),
                "times",
                StatusJson.spans(damage.times()));
    }
}
