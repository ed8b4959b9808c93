package cutline.rebuild;

import com.google.common.collect.Maps;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.filebuild.BuildRequest;
import cutline.job.HeldLease;
import cutline.mongo.Connector;
import cutline.mongo.NoOp;
import cutline.mongo.Server;
import cutline.work.Work;
import cutline.work.WorkKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/** The leader's waits for the members. A majority must come through each, and a minority is waited for only so long. */
record SeedWatch(RebuildRows rows, HeldLease lease, Clock clock) {
    private static final Duration POLL = Duration.ofMillis(250);
    private static final Duration TO_REPORT = Duration.ofSeconds(45);

    /** The others get this and half of the majority's time. Without files they need an initial sync, which takes far longer. */
    private static final Duration LEAST_GRACE = Duration.ofMinutes(1);

    private static final Duration WITHOUT_MAJORITY = Duration.ofMinutes(30);
    private static final Duration PROBE = Duration.ofSeconds(5);

    /** Refuses unless a majority have agents that could give them files. */
    void awaitAgents(RebuildState state) {
        Duration began = clock.uptime();
        while (hostsIn(rows.recentReports(), SeedReport.Stage.WAITING::equals).size() < state.majority()) {
            requireEnoughLeft(state, Refused::new);
            if (clock.since(began).compareTo(TO_REPORT) > 0) {
                List<String> silent = new ArrayList<>(state.hosts());
                rows.recentReports().forEach(report -> silent.remove(report.host()));
                throw new Refused("no agent has reported from beside " + Units.some(silent) + "; start one beside each"
                        + " empty member, with --cluster, and with --key-file if the members demand a login");
            }
            lease.pause(POLL);
        }
    }

    void awaitReady(RebuildState state, Runnable requireRunning) {
        Work.enter(WorkKind.WAITING);
        Duration began = clock.uptime();
        Duration hadMajority = began;
        Duration deadline = null;
        while (true) {
            requireRunning.run();
            requireEnoughLeft(state, Failure::new);
            List<SeedReport> reports = rows.recentReports();
            SeedReport.Stage enough = stageThatCounts(reports);
            int ready = hostsIn(reports, stage -> stage == enough || stage == SeedReport.Stage.READY)
                    .size();
            List<SeedReport> busy = reports.stream()
                    .filter(report -> report.stage().compareTo(enough) < 0)
                    .toList();
            if (ready >= state.majority()) {
                deadline = deadline != null
                        ? deadline
                        : clock.uptime()
                                .plus(LEAST_GRACE)
                                .plus(clock.since(began).dividedBy(2));
                if (busy.isEmpty() || clock.uptime().compareTo(deadline) > 0) {
                    return;
                }
            }

            if (ready + busy.size() >= state.majority()) {
                hadMajority = clock.uptime();
            } else if (clock.since(hadMajority).compareTo(WITHOUT_MAJORITY) > 0) {
                throw new Failure(
                        "too few of the members' agents have been running for " + Units.span(WITHOUT_MAJORITY));
            }
            busy.stream()
                    .min(Comparator.comparingLong(SeedReport::bytesDone))
                    .ifPresentOrElse(
                            slowest -> {
                                lease.note(slowest.host() + " is " + slowest.text());
                                lease.report(slowest.bytesDone(), slowest.bytesTotal());
                            },
                            () -> lease.note("waiting for the members' agents"));
            lease.pause(POLL);
        }
    }

    /** As in a restore, files may be read again after the opening only where a damaged member could be synced afresh. */
    static SeedReport.Stage stageThatCounts(List<SeedReport> reports) {
        return hostsIn(reports, SeedReport.Stage::hasFolder).size() >= BuildRequest.MEMBERS_TO_REPLACE_ONE
                ? SeedReport.Stage.COMPLETE
                : SeedReport.Stage.READY;
    }

    /** Returns the members that have no files. It spares the group the election timeout. */
    List<String> awaitOpen(Connector connector, RebuildState state) {
        lease.note("opening the shard");
        Duration began = clock.uptime();
        try (Connector anonymous = connector.anonymous();
                Connector loggedIn = connector.another()) {
            while (clock.since(began).compareTo(WITHOUT_MAJORITY) < 0) {
                Map<String, BsonDocument> members = LostShard.greet(anonymous, state.hosts());
                List<String> primaries = saying(members, "isWritablePrimary");
                List<String> secondaries = saying(members, "secondary");
                List<String> late = state.hosts().stream()
                        .filter(host -> !primaries.contains(host) && !secondaries.contains(host))
                        .toList();
                // An agent that has not heard of the opening discards its files once the rebuild has ended.
                List<String> ready = hostsIn(rows.recentReports(), SeedReport.Stage::hasFolder);
                boolean awaitsAny =
                        !Collections.disjoint(late, ready) && clock.since(began).compareTo(LEAST_GRACE) < 0;
                if (!primaries.isEmpty()
                        && !awaitsAny
                        && obeys(loggedIn.direct(primaries.getFirst()), majorityWrite())) {
                    return late.stream().filter(host -> !ready.contains(host)).toList();
                }
                if (primaries.isEmpty()
                        && secondaries.size() >= state.majority()
                        && members.values().stream().noneMatch(hello -> hello.containsKey("primary"))) {
                    obeys(loggedIn.direct(secondaries.getFirst()), Server.command("replSetStepUp"));
                }
                lease.pause(POLL);
            }
        }
        throw new Failure("its members were told to take their files, and have not committed a write in "
                + Units.span(WITHOUT_MAJORITY) + "; see their logs and their agents'");
    }

    private static BsonDocument majorityWrite() {
        return NoOp.command().append("writeConcern", Fields.of("w", "majority"));
    }

    private static boolean obeys(Server member, BsonDocument command) {
        try {
            return !member.run(Server.ADMIN, command, PROBE).containsKey("writeConcernError");
        } catch (MongoException _) {
            return false;
        }
    }

    private static List<String> saying(Map<String, BsonDocument> members, String flag) {
        return List.copyOf(Maps.filterValues(members, hello -> Fields.flag(hello, flag, false))
                .keySet());
    }

    private void requireEnoughLeft(RebuildState state, Function<String, Failure> failure) {
        List<SeedReport> failed = rows.recentReports().stream()
                .filter(report -> report.stage().hasGivenUp())
                .toList();
        if (state.hosts().size() - failed.size() < state.majority()) {
            String why = failed.stream()
                    .map(report -> report.host() + ": " + report.text())
                    .collect(Collectors.joining("; ", "too few members can take files (", ")"));
            throw failed.stream().allMatch(report -> report.stage() == SeedReport.Stage.REFUSED)
                    ? new Refused(why)
                    : failure.apply(why);
        }
    }

    private static List<String> hostsIn(List<SeedReport> reports, Predicate<SeedReport.Stage> stage) {
        return reports.stream()
                .filter(report -> stage.test(report.stage()))
                .map(SeedReport::host)
                .toList();
    }
}
