package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.Withdrawal;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.cli.output.ProgressLine;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.Row;
import cutline.mongo.Failovers;
import cutline.past.Reading;
import cutline.selfcheck.CheckProgress;
import cutline.selfcheck.PassRequest;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Has each group's compactor read that group's objects, and waits. They withdraw what they find damaged. */
record VerifyByAgents(Control control, StoreAddress address, Archive archive, Clock clock) {
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final Duration LONGEST_STANDSTILL = Duration.ofMinutes(10);

    /** @param bad the times that are withdrawn because some group's history is damaged or wrong */
    record Checked(ClusterTime through, int groups, List<Withdrawal> bad) {}

    Checked run(ProgressLine progress) {
        ArchiveView view = archive.view().ignoringWithdrawals();
        PassRequest request = new PassRequest(Reading.newest(view));
        List<Group> groups = view.window().groupsAt(request.time());
        Failovers.outlast(() -> {
            request.post(control);
            return request;
        });
        Map<String, CheckProgress.Place> places = Map.of();
        Duration movedAt = clock.uptime();
        Map<String, CheckProgress.Place> unfinished = unfinished(groups, request);
        while (!unfinished.isEmpty()) {
            if (!unfinished.equals(places)) {
                places = unfinished;
                movedAt = clock.uptime();
            } else if (clock.since(movedAt).compareTo(LONGEST_STANDSTILL) > 0) {
                throw new Failure(
                        "the agents of " + Units.some(List.copyOf(places.keySet())) + " have read nothing for "
                                + Units.span(LONGEST_STANDSTILL) + "; see 'cutline status', or leave out --agents");
            }
            progress.update("waiting for the agents of " + Units.count(unfinished.size(), "group"), 0, 0);
            clock.sleep(POLL);
            unfinished = unfinished(groups, request);
        }
        List<Withdrawal> bad = archive.view().withdrawnOnRecord().stream()
                .filter(each -> each.cause() != null || each.isForKeptBackup())
                .toList();
        return new Checked(request.time(), groups.size(), bad);
    }

    /** Where each group that has not finished has got to, by its name. */
    private Map<String, CheckProgress.Place> unfinished(List<Group> groups, PassRequest request) {
        Map<Group, CheckProgress> saved = new HashMap<>();
        for (Row<Lease> row : Failovers.read(() -> control.leases().of(Lease.COMPACTION))) {
            CheckProgress.in(row.value(), address)
                    .ifPresent(found -> saved.put(row.value().group(), found));
        }
        Map<String, CheckProgress.Place> places = new TreeMap<>();
        for (Group group : groups) {
            Optional<CheckProgress> found = Optional.ofNullable(saved.get(group));
            if (found.filter(request::isMetBy).isEmpty()) {
                places.put(
                        group.name(),
                        found.map(CheckProgress::reading).orElse(new CheckProgress.Place(request.time(), "", 0, 0)));
            }
        }
        return places;
    }
}
