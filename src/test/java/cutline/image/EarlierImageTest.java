package cutline.image;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.LogState;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.chain.ChainWriter;
import cutline.fold.CatalogEdit;
import cutline.fold.CatalogEntry;
import cutline.past.Name;
import cutline.run.Key;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.run.Version.Kind;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A shard joins with one collection, is given another, and is copied late. */
class EarlierImageTest {
    private static final Group SHARD = new Group("s", "one", "one", Group.Role.SHARD);
    private static final int OLD = 0;
    private static final int NEW = 1;
    private static final long JOINED = 10;
    private static final long COPIED = 20;

    private final Archive archive = new Archive(new MemoryStore());
    private Name old = new Name("db", "c0");
    private long loggedThrough = COPIED + 5;
    private Optional<String> dropped = Optional.empty();

    @Test
    void itHasWhatTheLogLeftAloneAndNothingThatCameLater() {
        List<Version> images = imagesAfter(
                        document(OLD, 2, 12, Kind.INSERT),
                        document(OLD, 2, 13, Kind.REPLACE),
                        document(NEW, 1, 14, Kind.REPLACE),
                        document(OLD, 3, COPIED + 1, Kind.DELETE))
                .orElseThrow();

        assertThat(images)
                .extracting(Version::key)
                .containsExactly(
                        Key.ofCatalogEntry(Runs.collection(OLD)), Runs.documentKey(OLD, 1), Runs.documentKey(OLD, 3));
        assertThat(images).allMatch(image -> image.time().value() == JOINED && image.kind() == Kind.IMAGE);
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLACE", "DIFF", "DELETE"})
    void aCollectionIsLeftOutIfADocumentOfThatTimeHasChanged(Kind change) {
        EarlierImage.Known known = knownAfter(document(OLD, 1, COPIED, change)).orElseThrow();

        assertThat(known.leftOut()).containsExactly("db.c0");
        assertThat(onlyEntryOf(known).isExcluded()).isTrue();
    }

    @Test
    void soIsOneThatWasRenamedUnderBothNames() {
        byte[] rename = RawDocument.of(Fields.of("renameCollection", "db.first", "to", "db.c0"))
                .copy();

        EarlierImage.Known known = knownAfter(
                        Runs.version(Key.ofCatalogEntry(Runs.collection(OLD)), 15, Kind.DDL, rename))
                .orElseThrow();

        assertThat(known.leftOut()).containsExactly("db.c0", "db.first");
        assertThat(onlyEntryOf(known).namespace()).isEqualTo("db.first");
    }

    @Test
    void alsoIfTheCopyListedItBeforeTheRename() {
        byte[] rename = RawDocument.of(Fields.of("renameCollection", "db.c0", "to", "db.later"))
                .copy();

        EarlierImage.Known known = knownAfter(
                        Runs.version(Key.ofCatalogEntry(Runs.collection(OLD)), 15, Kind.DDL, rename))
                .orElseThrow();

        assertThat(known.leftOut()).containsExactly("db.c0", "db.later");
        assertThat(onlyEntryOf(known).namespace()).isEqualTo("db.c0");
    }

    @Test
    void theServersNoteOfItsVersionIsTakenAsCopied() {
        old = new Name("admin", "system.version");

        assertThat(imagesAfter(document(OLD, 1, 11, Kind.DIFF)).orElseThrow())
                .extracting(Version::key)
                .contains(Runs.documentKey(OLD, 1));
    }

    @Test
    void andOneThatIsGone() {
        dropped = Optional.of("db.gone");

        assertThat(knownAfter(entry(2, 15, Kind.DELETE)).orElseThrow().leftOut())
                .containsExactly("db.gone");
    }

    @Test
    void thereIsNoneIfThatCannotBeNamed() {
        assertThat(imagesAfter(entry(2, 15, Kind.DELETE))).isEmpty();
    }

    @Test
    void itCannotTakeTheCopysPlaceIfTheLogHasLeftWritesOut() {
        EarlierImage.Known known = knownAfter(CatalogEdit.exclusion(Runs.collection(NEW), new ClusterTime(15), 0))
                .orElseThrow();

        assertThat(known.leftOut()).isEmpty();
        assertThat(known.isWhole()).isFalse();
    }

    @Test
    void norIfTheLogEndedDuringTheCopy() {
        loggedThrough = COPIED - 1;

        assertThat(imagesAfter()).isEmpty();
    }

    @Test
    void aChangedAccountCostsNoCollectionThoseTimes() {
        old = new Name("admin", "system.users");

        EarlierImage.Known known = knownAfter(document(OLD, 1, 15, Kind.DIFF)).orElseThrow();

        assertThat(known.leftOut()).isEmpty();
        assertThat(known.isWhole()).isFalse();
    }

    private static CatalogEntry onlyEntryOf(EarlierImage.Known known) {
        return CatalogEntry.fromBytes(
                Iterables.getOnlyElement(known.images().toList()).body());
    }

    private Optional<List<Version>> imagesAfter(Version... changes) {
        return knownAfter(changes).map(known -> known.images().toList());
    }

    private Optional<EarlierImage.Known> knownAfter(Version... changes) {
        ChainWriter<LogState, RunRef> log = archive.log(SHARD.id()).takeOver(1, "log");
        RunRef slice = log.put(RunWriter.write(Stream.concat(
                        Stream.of(entry(NEW, 11, Kind.INSERT), document(NEW, 1, 12, Kind.INSERT)), Stream.of(changes))
                .sorted()
                .toList()));
        Epoch epoch = new Epoch(1, new ClusterTime(JOINED), new ClusterTime(loggedThrough), List.of(), null);
        log.commit(log.state().with(epoch, null, 0), List.of(slice), List.of(slice.object()));
        RunRef copy = Runs.put(
                archive.store(),
                "copy",
                List.of(
                        entry(OLD, COPIED - 1, Kind.IMAGE),
                        entry(NEW, COPIED - 1, Kind.IMAGE),
                        document(OLD, 1, COPIED - 1, Kind.IMAGE),
                        document(OLD, 1, COPIED, Kind.IMAGE),
                        document(OLD, 2, COPIED, Kind.IMAGE),
                        document(OLD, 3, COPIED, Kind.IMAGE),
                        document(NEW, 1, COPIED, Kind.IMAGE)));
        return EarlierImage.at(
                new ClusterTime(JOINED),
                new EarlierImage.Copy(List.of(copy), new ClusterTime(COPIED)),
                archive.group(SHARD, archive.contents()),
                new RunReader(archive.store()),
                _ -> dropped,
                () -> {});
    }

    private Version entry(int collection, long time, Kind kind) {
        Name name = collection == OLD ? old : new Name("db", "c" + collection);
        CatalogEntry entry = new CatalogEntry(
                name.db(), name.collection(), Runs.collection(collection), new BsonDocument(), List.of());
        return Runs.version(entry.key(), time, kind, entry.toBytes());
    }

    private static Version document(int collection, int id, long time, Kind kind) {
        return Runs.version(Runs.documentKey(collection, id), time, kind, Runs.document(id));
    }
}
