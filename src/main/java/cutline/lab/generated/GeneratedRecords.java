package cutline.lab.generated;

import static cutline.lab.generated.DrawnWrites.START;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.Layer;
import cutline.archive.Layers;
import cutline.archive.LogState;
import cutline.archive.Membership;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.chain.ChainWriter;
import cutline.fold.CatalogEntry;
import cutline.run.Key;
import cutline.run.RunRef;
import cutline.run.Version;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** What a generated store needs around its documents: catalog entries, the server's own tables, and the chains. */
final class GeneratedRecords {
    static final String BACKUP = "first";

    private GeneratedRecords() {}

    static Version image(CatalogEntry entry) {
        return new Version(entry.key(), START, 0, Version.Kind.IMAGE, entry.toBytes());
    }

    static Version image(Key key, byte[] document) {
        return new Version(key, START, 0, Version.Kind.IMAGE, document);
    }

    /** Without it a cluster refuses to restore the store. */
    static Stream<Version> featureVersion() {
        return table(
                "admin",
                "system.version",
                1,
                Stream.of(Fields.of("_id", "featureCompatibilityVersion", "version", "8.0")));
    }

    /** {@code number} tells a group's tables apart. */
    static Stream<Version> table(String db, String name, int number, Stream<BsonDocument> rows) {
        CatalogEntry entry = new CatalogEntry(
                db,
                name,
                new UUID(1, number),
                new BsonDocument(),
                GeneratedStore.COLLECTION.indexes().subList(0, 1));
        return Stream.concat(
                Stream.of(image(entry)),
                rows.map(row -> RawDocument.of(row).copy())
                        .map(row -> image(Key.of(entry.uuid(), SortKey.ofId(row)), row)));
    }

    static Base base(Group group, String manifest, List<RunRef> runs) {
        return new Base(group.id(), 1, START, START, manifest, RunRef.rawBytes(runs), RunRef.storedBytes(runs));
    }

    static Layer layer(DrawnWrites.Hour hour, String manifest, List<RunRef> runs, int collections) {
        return new Layer(
                2,
                hour.oldest(),
                hour.newest(),
                manifest,
                RunRef.rawBytes(runs),
                RunRef.storedBytes(runs),
                hour.deletes() * collections,
                false);
    }

    /** Registers the group, with a log that reaches {@code end} and that the layers have absorbed. */
    static void commitLog(Archive archive, Group group, ClusterTime end, List<Layer> layers, List<Membership> shards) {
        archive.ledger().register(group);
        ChainWriter<LogState, RunRef> log = archive.log(group.id()).takeOver(1, "log");
        log.commit(log.state().with(new Epoch(1, START, end, shards, null), null, 0), List.of(), List.of());
        long nextLink = archive.log(group.id()).tail().index() + 1;
        archive.layers(group.id())
                .takeOver(1, "layers")
                .commit(Layers.EMPTY.absorbing(nextLink, end, layers), List.of(), List.of());
    }

    static void commitBackup(Archive archive, List<Base> bases) {
        archive.begin(BACKUP);
        archive.decide(new Outcome(BACKUP, START, null, START.instant(), true, 0, 0, 0, bases));
    }
}
