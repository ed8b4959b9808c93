package cutline.restore.files.member;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.filebuild.BuiltCollection;
import cutline.filebuild.BuiltCollection.BuiltIndex;
import cutline.filebuild.BuiltCollection.BuiltTable;
import cutline.filebuild.BuiltFiles;
import cutline.past.Name;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.FileSwapPlan.Destination;
import cutline.wiredtiger.swap.OplogTail;
import cutline.wiredtiger.swap.StoredCollection;
import cutline.wiredtiger.swap.StoredIndex;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** The parts of the offline test cover for each other, so no simulated run misses one. Here each is missed alone. */
class FileSwapChecksTest {
    private static final ClusterTime LAID = ClusterTime.of(100, 5);
    private static final Name STAGING = new Name("shop", "cutline.staging.0123456789abcdef.a");
    private static final UUID ID = new UUID(1, 2);
    private static final BsonDocument NONE = new BsonDocument();
    private static final String SPEC = "{name: 'ab', key: {a: 1, 'b.c': -1}, unique: true}";
    private static final BsonDocument PATHS = paths(1, 0);

    private final Folder folder = new Folder();

    @Test
    void aFolderThatIsAsTheFilesExpectTakesThem() {
        assertThat(whyNot()).isEmpty();

        folder.holds(ID, index(SPEC.replace("true", "1, sparse: false"), true, paths(1, 1)));
        assertThat(whyNot()).as("another spelling, and a mark too many").isEmpty();

        folder.holds(ID);
        assertThat(whyNot()).as("a member that builds no indexes").isEmpty();
    }

    @Test
    void aCollectionThatHasLeftStagingIsNeverReplaced() {
        folder.holds(new UUID(3, 4));
        assertThat(whyNot()).contains("shop.orders is no longer being staged");

        folder.stored = Optional.empty();
        assertThat(whyNot()).contains("shop.orders is no longer being staged");
    }

    @Test
    void theFolderMustHaveTheTripwireAndNoFilesYet() {
        folder.ballast = false;
        assertThat(whyNot()).get().asString().contains("has its files already");

        folder.checkpoint = ClusterTime.of(100, 4);
        assertThat(whyNot()).get().asString().contains("last checkpoint");

        folder.unstartedSwap = true;
        assertThat(whyNot()).get().asString().contains("not been started");
    }

    @Test
    void anIndexThatDiffersFromItsFileIsRefused() {
        for (String other : List.of(
                SPEC.replace("'ab'", "'other'"),
                SPEC.replace("a: 1, 'b.c': -1", "'b.c': -1, a: 1"),
                SPEC.replace("-1", "1"),
                SPEC.replace("true", "false"),
                SPEC.replace("true", "true, sparse: true"),
                SPEC.replace("true", "true, partialFilterExpression: {a: 1}"))) {
            folder.holds(ID, index(other, true, PATHS));
            assertThat(whyNot()).as(other).get().asString().contains("an index that was not built");
        }
        folder.holds(ID, new StoredIndex("ab", BsonDocument.parse(SPEC), false, true, PATHS));
        assertThat(whyNot()).get().asString().contains("an index that was not built");
    }

    @Test
    void anArrayThatTheCatalogDoesNotMarkIsRefused() {
        for (StoredIndex index : List.of(index(SPEC, false, PATHS), index(SPEC, true, paths(0, 1)))) {
            folder.holds(ID, index);
            assertThat(whyNot()).contains("shop.orders does not mark all the arrays in its index ab");
        }
    }

    private Optional<String> whyNot() {
        BuiltTable table = new BuiltTable("file", "", 0, 0);
        BuiltIndex index = new BuiltIndex("ab", BsonDocument.parse(SPEC), table, true, PATHS);
        BuiltCollection built = new BuiltCollection(
                "shop.orders", 1, 1, 0L, "snappy", table, List.of(index), List.of(), List.of(), List.of(), false);
        Destination destination = new Destination("shop.orders", STAGING, ID, NONE, List.of());
        return new FileSwapChecks(
                        new FileSwapPlan("restore", "digest", LAID, List.of(destination)),
                        new BuiltFiles("digest", List.of(built)))
                .whyNotSwap(folder);
    }

    private static StoredIndex index(String spec, boolean multikey, BsonDocument paths) {
        BsonDocument parsed = BsonDocument.parse(spec);
        return new StoredIndex(parsed.getString("name").getValue(), parsed, true, multikey, paths);
    }

    private static BsonDocument paths(int b, int c) {
        return new BsonDocument("a", new BsonBinary(new byte[1]))
                .append("b.c", new BsonBinary(new byte[] {(byte) b, (byte) c}));
    }

    private static final class Folder implements MemberDisk.Locked {
        ClusterTime checkpoint = LAID;
        boolean ballast = true;
        boolean unstartedSwap;
        Optional<StoredCollection> stored =
                Optional.of(new StoredCollection(ID, NONE, List.of(index(SPEC, true, PATHS))));

        void holds(UUID uuid, StoredIndex... indexes) {
            stored = Optional.of(new StoredCollection(uuid, NONE, List.of(indexes)));
        }

        @Override
        public ClusterTime checkpointTime() {
            return checkpoint;
        }

        @Override
        public boolean hasUnstartedSwap() {
            return unstartedSwap;
        }

        @Override
        public boolean hasBallast(String operation) {
            return ballast;
        }

        @Override
        public Optional<StoredCollection> collection(Name name) {
            return stored.filter(_ -> name.equals(STAGING));
        }

        @Override
        public Optional<String> groupId() {
            return Optional.empty();
        }

        @Override
        public void finishBegun() {
            throw new AssertionError("a check changes nothing");
        }

        @Override
        public void swap(FileSwapPlan plan, BuiltFiles built, OplogTail tail) {
            throw new AssertionError("a check changes nothing");
        }

        @Override
        public void cutOplog(String operation, ClusterTime after) {
            throw new AssertionError("a check changes nothing");
        }

        @Override
        public void setAside() {
            throw new AssertionError("a check changes nothing");
        }

        @Override
        public void close() {}
    }
}
