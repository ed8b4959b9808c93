package cutline.restore.files;

import cutline.control.Lease;
import cutline.control.Row;
import cutline.job.Site;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a member's agent keeps in its lease, for its peers and its group's holder. There is none until it is ready. */
public record MemberReport(boolean built, @Nullable String failure) {
    static final MemberReport READY = new MemberReport(false, null);
    static final MemberReport BUILT = new MemberReport(true, null);

    /** The leases of those of {@code hosts} that have reported, by host. */
    static Map<String, Lease> leases(Site site, String restore, List<String> hosts) {
        List<String> jobs =
                hosts.stream().map(host -> Lease.ofMember(restore, host)).toList();
        return site.control().board(site.group()).leases().stream()
                .map(Row::value)
                .filter(lease -> jobs.contains(lease.job()) && lease.saved() != null)
                .collect(Collectors.toMap(lease -> lease.claimed().host(), lease -> lease));
    }

    static MemberReport in(Lease lease) {
        return lease.saved(MemberReport.class).orElseThrow();
    }

    static Optional<String> firstFailure(Map<String, Lease> leases) {
        return leases.values().stream()
                .filter(lease -> in(lease).failure() != null)
                .map(lease -> "at " + lease.claimed().host() + ", " + in(lease).failure())
                .findFirst();
    }
}
