package cutline.rebuild;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.LiveAgents;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.fold.CatalogEntry;
import cutline.mongo.Cluster;
import cutline.past.GroupAt;
import cutline.past.StoredGroups;
import java.time.Instant;
import java.util.List;

/** What commands do about rebuilds, without holding a lease. */
public final class Rebuilds {
    /** What agents advertise if they can lead one. */
    public static final String FEATURE = "rebuild of a shard";

    private Rebuilds() {}

    /** Refuses what the leader would refuse at once, and changes nothing. */
    public static LostShard check(Cluster cluster, Archive archive, RebuildRequest request) {
        Control control = cluster.control();
        control.requireClean();
        requireLeader(control);
        LostShard lost = LostShard.survey(cluster, archive, request.shard());
        if (!request.freeOnly()) {
            new MissedOperations(control, request.shard(), lost.end()).requireNoSwitch();
        }
        return lost;
    }

    public static void requireLeader(Control control) {
        LiveAgents leaders = LiveAgents.of(control).in(Group::leads);
        leaders.whyNoneWorks().ifPresent(why -> {
            throw new Refused("the config group " + why);
        });
        leaders.requireSupport(FEATURE);
    }

    /** Once this holds the lock, the agents do the rest. */
    public static Operation operation(RebuildRequest request, String startedBy, Instant now) {
        return new Operation(
                Operation.newId(now), Operation.Kind.REBUILD, startedBy, now, Records.toDocument(request), null);
    }

    /** The collections that will come back empty. */
    public static List<String> excludedOn(Archive archive, LostShard lost) {
        return excludedIn(new StoredGroups(archive).atLastEntry(lost.stored()));
    }

    static List<String> excludedIn(GroupAt shard) {
        return shard.catalog().stream()
                .filter(CatalogEntry::isExcluded)
                .map(CatalogEntry::namespace)
                .sorted()
                .toList();
    }

    /** What it has freed stays so. One member can be left at any point, as its shard does without it. */
    public static Result cancel(Control control, Operation rebuild, String cancelledBy) {
        if (new RebuildRows(control, rebuild.id())
                                .advance(RebuildState::stopped)
                                .phase()
                        == RebuildState.Phase.OPENING
                && rebuild.requestAs(RebuildRequest.class).member() == null) {
            throw new Refused("the shard is being opened, which cannot be taken back; wait for " + rebuild.id());
        }
        return control.operations()
                .finish(new Result(rebuild.id(), rebuild.kind(), false, null, "cancelled by " + cancelledBy, 0, 0));
    }

    public static Refused beyondRebuild(String why) {
        return new Refused(why + ", which a rebuild cannot make right; restore the whole cluster");
    }

    static Refused cannotFollow(String what, String lost) {
        return beyondRebuild(what + " after the log of " + lost + " ends");
    }

    public static Refused needsInitialSync(String why) {
        return new Refused(why + "; add the empty member with rs.add(), and MongoDB fills it by an initial sync");
    }
}
