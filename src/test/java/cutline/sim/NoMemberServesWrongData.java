package cutline.sim;

import cutline.restore.files.member.MemberServer.TripwireDocument;
import cutline.sim.ReplicatedData.Documents;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Promise 5 through a restore by files, on every member, and that bringing a member back loses nothing. */
final class NoMemberServesWrongData {
    private final FakeReplicaSet set;
    private final Map<String, Set<String>> servedWithFiles = new HashMap<>();

    /** Only in the calm: a member that starts just before the switch cannot be reached in time. */
    boolean expectsLateMembersWithdrawn;

    NoMemberServesWrongData(FakeReplicaSet set) {
        this.set = set;
    }

    void serves(FakeMongod member) {
        Documents live = member.data.live();
        Violation.unless(live == Documents.EXACT, this, "%s serves %s under the live name", member.host, live);
        member.data.tripwires().forEach((restore, tripwire) -> {
            if (tripwire == TripwireDocument.WITHOUT_BALLAST) {
                servedWithFiles.computeIfAbsent(restore, _ -> new HashSet<>()).add(member.host);
            }
        });
    }

    void elected(FakeMongod primary) {
        Violation.unless(
                primary.holds(set.committed.size(), set.committed), this, "%s lacks acknowledged writes", primary.host);
    }

    void swaps(FakeMongod member, String restore) {
        Violation.unless(member.state == FakeMongod.State.DOWN, this, "files were swapped under %s", member.host);
        Violation.unless(!member.disk.liveFrom().equals(restore), this, "a swap replaced live data on %s", member.host);
    }

    void setsAside(FakeMongod member) {
        Violation.unless(
                member.folder.barrier == null || member.folder.isCopy,
                this,
                "the agent of %s deleted the rest of its swap",
                member.host);
        Violation.unless(
                member.state == FakeMongod.State.DOWN && set.othersHoldAllCommitted(member),
                this,
                "%s was emptied while it held acknowledged writes that another member lacked",
                member.host);
    }

    void cutsOplog(FakeMongod member) {
        Violation.unless(
                set.othersHoldAllCommitted(member),
                this,
                "%s dropped acknowledged writes that another member lacked",
                member.host);
    }

    void discardsAside(FakeMongod member) {
        Violation.unless(member.checkpoint >= 0, this, "%s lost its old files before it had new ones", member.host);
    }

    void arms(String restore) {
        Violation.unless(
                servedWithFiles.getOrDefault(restore, Set.of()).size() >= FakeReplicaSet.MAJORITY,
                this,
                "%s was armed before a majority had its files",
                restore);
    }

    void switches(FakeMongod primary, String restore) {
        Documents staged = primary.data.staging().get(restore);
        Violation.unless(staged == Documents.EXACT, this, "%s is switched with %s in staging", restore, staged);
        Violation.unless(
                !set.gaveAwayAnEmptyRange.contains(restore), this, "%s is switched with orphans in staging", restore);
        for (FakeMongod member : set.members) {
            Violation.unless(
                    !expectsLateMembersWithdrawn
                            || !member.showsAsHealthy()
                            || member.data.staging().get(restore) == Documents.EXACT,
                    this,
                    "%s goes on serving what %s discards",
                    member.host,
                    restore);
        }
    }
}
