package cutline.restore.files;

import com.mongodb.MongoException;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Records;
import cutline.base.Units;
import cutline.control.Lease;
import cutline.control.Progress;
import cutline.job.Hold;
import cutline.job.Patience;
import cutline.restore.load.FillProgress;
import cutline.restore.steps.Shift;
import cutline.restore.target.Assignment;
import cutline.restore.target.Endpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A shard's holder sets its members building, and vouches for the result once every one of them is back with it. */
final class GroupBuild {
    private final Assignment job;
    private final Hold hold;
    private final Endpoint primary;
    private final Tripwire tripwire;

    GroupBuild(Assignment job) {
        this.job = job;
        this.hold = job.hold();
        this.primary = job.hosts().shard(job.shard());
        this.tripwire = new Tripwire(job.operation());
    }

    void run(Shift shift) {
        tripwire.lay(primary);
        for (Patience patience = new Patience(hold, job.site().clock()); ; patience.pause("waiting for the members")) {
            Map<String, Lease> reports = awaitReports(Roster.of(primary).hosts());
            Optional<FillProgress> result = hold.waiting(this::confirm);
            if (result.isPresent()) {
                hold.addBytesRead(reports.values().stream()
                                .mapToLong(lease -> lease.progress().bytesRead())
                                .sum()
                        - hold.bytesRead());
                shift.save(result.get());
                return;
            }
        }
    }

    private Map<String, Lease> awaitReports(List<String> hosts) {
        Patience patience = new Patience(hold, job.site().clock());
        while (true) {
            Map<String, Lease> reports = MemberReport.leases(job.site(), job.operation(), hosts);
            MemberReport.firstFailure(reports).ifPresent(failure -> {
                throw new Failure(failure);
            });
            reports.values().stream()
                    .map(Lease::progress)
                    .min(Comparator.comparingLong(Progress::bytesDone))
                    .ifPresent(slowest -> hold.report(slowest.bytesDone(), slowest.bytesTotal()));
            List<String> unbuilt = new ArrayList<>(hosts);
            reports.forEach((host, lease) -> unbuilt.removeIf(
                    each -> each.equals(host) && MemberReport.in(lease).built()));
            if (unbuilt.isEmpty()) {
                return reports;
            }
            patience.pause("waiting for the files of " + Units.some(unbuilt));
        }
    }

    /**
     * A report may be older than its member's disk, so each member is asked. One that is still syncing does not answer,
     * and so none can have copied staging from before its source was built.
     */
    private Optional<FillProgress> confirm() {
        List<String> hosts = Roster.of(primary).hosts();
        List<FillProgress> results = Parallel.map(hosts.size(), hosts, this::resultOn).stream()
                .flatMap(Optional::stream)
                .toList();
        if (results.size() < hosts.size()) {
            return Optional.empty();
        }
        if (!results.stream().allMatch(results.getFirst()::hasSameResultAs)) {
            throw new Failure("the members built different files");
        }
        return tripwire.arm(primary) ? Optional.of(results.getFirst()) : Optional.empty();
    }

    private Optional<FillProgress> resultOn(String host) {
        try {
            return tripwire.on(job.site().member().connector().direct(host))
                    .filter(Tripwire.Mark::built)
                    .map(Tripwire.Mark::progress)
                    .map(saved -> Records.fromDocument(saved, FillProgress.class));
        } catch (MongoException away) {
            return Optional.empty();
        }
    }
}
