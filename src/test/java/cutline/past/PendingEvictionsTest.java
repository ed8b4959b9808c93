package cutline.past;

import static cutline.run.Runs.documentKey;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Group;
import cutline.archive.RunSet;
import cutline.archive.Sources;
import cutline.base.ClusterTime;
import cutline.fold.CatalogEntry;
import cutline.run.Key;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.run.Version.Kind;
import cutline.store.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class PendingEvictionsTest {
    private static final CatalogEntry CAPPED = new CatalogEntry(
            "db", "ring", Runs.collection(0), BsonDocument.parse("{capped: true, size: 4096, max: 3}"), List.of());
    private static final ClusterTime COPIED = ClusterTime.of(1_800_000_000, 0);

    private final MemoryStore store = new MemoryStore();
    private final List<Version> log = new ArrayList<>();
    private ClusterTime now = COPIED;

    @Test
    void theEvictionThatFollowsAnInsertIsPending() {
        ClusterTime between = insert(0, 1, 2, 3);
        delete(0);
        insert(4);
        delete(1);

        assertThat(pendingAt(between)).containsExactly(documentKey(0, 0));
    }

    /** After a crash the server's count is short, and it evicts one for each insert from a fuller collection. */
    @Test
    void aCollectionThatStaysOverItsCapLosesOnlyWhatTheServerEvicts() {
        ClusterTime between = insert(0, 1, 2, 3, 4, 5);
        ClusterTime after = delete(0);
        insert(6);
        delete(1);

        assertThat(pendingAt(between)).containsExactly(documentKey(0, 0));
        assertThat(pendingAt(after)).isEmpty();
    }

    @Test
    void nothingIsPendingWhereTheLogEnds() {
        assertThat(pendingAt(insert(0, 1, 2, 3, 4))).isEmpty();
    }

    @Test
    void aClientThatEmptiesTheCollectionEvictsNothing() {
        ClusterTime good = insert(0, 1, 2, 3, 4);
        delete(0, 1, 2, 3, 4);

        assertThat(pendingAt(good)).isEmpty();
    }

    private ClusterTime insert(int... ids) {
        for (int id : ids) {
            now = now.next();
            log.add(new Version(documentKey(0, id), now, 0, Kind.INSERT, Runs.document(id)));
        }
        return now;
    }

    private ClusterTime delete(int... ids) {
        for (int id : ids) {
            now = now.next();
            log.add(new Version(documentKey(0, id), now, 0, Kind.DELETE, new byte[0]));
        }
        return now;
    }

    private Set<Key> pendingAt(ClusterTime time) {
        Version entry = new Version(CAPPED.key(), COPIED, 0, Kind.IMAGE, CAPPED.toBytes());
        RunSet base = RunSet.of(List.of(Runs.put(store, "base-" + time, List.of(entry))));
        RunSet logged = RunSet.of(
                List.of(Runs.put(store, "log-" + time, log.stream().sorted().toList())));
        Function<ClusterTime, GroupAt> stateAt = at -> new GroupAt(store, new Sources(base, COPIED, logged, at));
        ClusterAt past =
                new ClusterAt(time, List.of(new Group("rs", "rs", "rs", Group.Role.REPLICA_SET)), new GroupStates() {
                    @Override
                    public GroupAt at(Group group) {
                        return stateAt.apply(time);
                    }

                    @Override
                    public Optional<GroupAt> momentLater(Group group) {
                        return Optional.of(stateAt.apply(now));
                    }
                });
        CollectionAt ring = past.collection("db", "ring").orElseThrow();
        return PendingEvictions.of(past, ring, ring.parts().getFirst());
    }
}
