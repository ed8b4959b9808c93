package cutline.rebuild.seed;

import com.google.common.collect.Range;
import com.google.common.primitives.Bytes;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.DurableFiles;
import cutline.base.Io;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.job.Faults;
import cutline.mongo.Endpoint;
import cutline.mongo.MemberOplog;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.oplog.LoggedTransaction;
import cutline.past.FeatureVersions;
import cutline.rebuild.Rebuilds;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/**
 * The tables of {@code admin} and {@code config} as a primary had them at one {@link QuietEntry}. A snapshot lasts only minutes, so
 * they wait in files until the build has ended.
 *
 * @param entry that of the oplog
 */
public record PeerTables(BsonBinary entry, List<Table> tables, PeerCatalog catalog) {
    private static final String LIST = "tables.bson";
    private static final String TRANSACTIONS = "config.transactions";
    private static final String PRE_IMAGES = "config.system.preimages";
    private static final String DOORBELL = "admin.cutline.commands";
    private static final String INDEX_BUILDS = "config.system.indexBuilds";
    private static final Duration STRETCH = Duration.ofMillis(500);
    private static final Duration LONGEST_SEARCH = Duration.ofMinutes(2);

    /** Its documents are in a file that is named for its UUID. */
    public record Table(CatalogEntry definition, int checksum) {}

    /** Empty unless a {@link #copy} into {@code folder} has finished. */
    static Optional<PeerTables> in(Path folder) {
        return Optional.of(folder.resolve(LIST))
                .filter(Files::exists)
                .map(list -> Records.fromBytes(Io.get(() -> Files.readAllBytes(list)), PeerTables.class));
    }

    /** @throws Refused if the shard offers no entry to begin with */
    static PeerTables copy(Endpoint primary, Path folder, Clock clock) {
        DurableFiles.createFolder(folder);
        Duration began = clock.uptime();
        String obstacle = "";
        while (clock.since(began).compareTo(LONGEST_SEARCH) < 0) {
            try {
                Optional<PeerTables> copied = tryCopy(primary, folder, clock);
                if (copied.isPresent()) {
                    DurableFiles.write(folder.resolve(LIST), Records.toBytes(copied.get()));
                    return copied.get();
                }
                obstacle = "it always had a prepared transaction";
            } catch (MongoException | Rejected e) {
                obstacle = Faults.describe(e);
                clock.sleep(STRETCH);
            }
        }
        throw Rebuilds.needsInitialSync(
                "the shard gave no moment to begin with in " + Units.span(LONGEST_SEARCH) + ": " + obstacle);
    }

    ClusterTime time() {
        return MemberOplog.timeOf(entry.getData());
    }

    /** The server then has no other table in those databases. */
    void writeTo(SeedTables server, Path folder) {
        for (Table table : tables) {
            Path file = fileOf(table.definition(), folder);
            CRC32C checksum = new CRC32C();
            Io.run(() -> {
                try (InputStream in =
                        new CheckedInputStream(new BufferedInputStream(Files.newInputStream(file)), checksum)) {
                    server.write(
                            table.definition(),
                            () -> Stream.generate(() -> Io.get(() -> next(in)))
                                    .takeWhile(Optional::isPresent)
                                    .map(Optional::orElseThrow)
                                    .iterator());
                }
            });
            if ((int) checksum.getValue() != table.checksum()) {
                throw new Refused("its disk has damaged " + file);
            }
        }
        server.dropOthers(
                tables.stream().map(table -> table.definition().uuid()).collect(Collectors.toSet()));
    }

    private static Optional<PeerTables> tryCopy(Endpoint primary, Path folder, Clock clock) {
        String election = primary.election();
        ClusterTime from = primary.awaitMajority();
        List<CatalogEntry> definitions = definitions(primary);
        Set<Long> prepared = primary.find(Server.CONFIG, "transactions", Fields.of("state", "prepared")).stream()
                .map(row -> LoggedTransaction.idOf(
                        row.getDocument("_id"), row.getNumber("txnNum").longValue()))
                .collect(Collectors.toSet());
        clock.sleep(STRETCH);
        ClusterTime until = primary.awaitMajority();
        MemberOplog oplog = MemberOplog.of(primary);
        List<BsonDocument> entries = new ArrayList<>();
        boolean isWhole = oplog.search(
                Range.closed(from, until),
                new BsonDocument(),
                List.of(QuietEntry.FIELDS),
                entry -> entries.add(RawDocument.of(entry).decode()));
        Optional<ClusterTime> quiet = QuietEntry.among(entries, prepared).filter(_ -> isWhole);
        if (quiet.isEmpty()) {
            return Optional.empty();
        }

        PeerTables copied = new PeerTables(
                new BsonBinary(oplog.at(quiet.get()).orElseThrow()),
                definitions.stream()
                        .map(each -> new Table(each, save(primary, each, quiet.get(), folder)))
                        .toList(),
                PeerCatalog.at(primary.server(), quiet.get()));
        // What was read with no snapshot might otherwise be of a history that has been rolled back.
        primary.awaitMajority();
        if (!primary.election().equals(election)) {
            throw new MongoException("the shard has held an election");
        }
        return Optional.of(copied);
    }

    private static List<CatalogEntry> definitions(Endpoint primary) {
        List<CatalogEntry> definitions = new ArrayList<>();
        for (String db : List.of(Server.ADMIN, Server.CONFIG)) {
            for (BsonDocument listed :
                    primary.all(db, Fields.of("listCollections", 1, "filter", Fields.of("type", "collection")))) {
                String name = Fields.text(listed, "name");
                if (!name.equals("system.profile")) {
                    definitions.add(new CatalogEntry(
                            db,
                            name,
                            listed.getDocument("info").getBinary("uuid").asUuid(),
                            listed.getDocument("options"),
                            primary.all(db, Fields.of("listIndexes", name))));
                }
            }
        }
        return definitions;
    }

    /** Returns the file's checksum. */
    private static int save(Endpoint primary, CatalogEntry table, ClusterTime time, Path folder) {
        CRC32C checksum = new CRC32C();
        Io.run(() -> {
            try (FileOutputStream file =
                            new FileOutputStream(fileOf(table, folder).toFile());
                    OutputStream out = new CheckedOutputStream(new BufferedOutputStream(file), checksum)) {
                primary.scan(table.db(), findAt(table, time), document -> {
                    requireSettled(table, RawDocument.of(document));
                    Io.run(() -> out.write(document));
                });
                out.flush();
                file.getFD().sync();
            }
        });
        return (int) checksum.getValue();
    }

    /**
     * Two tables have no snapshots. Each member writes their rows as it applies the oplog, so the later ones come by themselves.
     * A member deletes the pre-images that are older than its oplog.
     */
    static BsonDocument findAt(CatalogEntry table, ClusterTime time) {
        BsonDocument find = Fields.of("find", table.name(), "collectionUUID", table.uuid());
        BsonDocument byThen = Fields.of("$lte", time.bson());
        return switch (table.namespace()) {
            case TRANSACTIONS -> find.append("filter", Fields.of("lastWriteOpTime.ts", byThen));
            case PRE_IMAGES -> find.append("filter", Fields.of("_id.ts", time.bson()));
            // MongoDB 7.0 has no snapshots of a capped table. Only a restore writes this one on a shard, and none runs
            // now.
            case DOORBELL -> find;
            default -> find.append("readConcern", Fields.of("level", "snapshot", "atClusterTime", time.bson()));
        };
    }

    private static void requireSettled(CatalogEntry table, RawDocument row) {
        if (table.namespace().equals(INDEX_BUILDS)) {
            throw new Refused("the shard is building an index; try again when that has ended");
        }
        if (table.namespace().equals(FeatureVersions.COLLECTION) && row.find("targetVersion") != null) {
            throw new Refused(
                    "the shard's feature compatibility version is being changed; try again when that has ended");
        }
    }

    private static Optional<BsonDocument> next(InputStream in) throws IOException {
        byte[] length = in.readNBytes(Integer.BYTES);
        return length.length < Integer.BYTES
                ? Optional.empty()
                : Optional.of(new RawBsonDocument(
                        Bytes.concat(length, in.readNBytes(RawDocument.int32(length, 0) - Integer.BYTES))));
    }

    private static Path fileOf(CatalogEntry table, Path folder) {
        return folder.resolve(table.uuid() + ".bson");
    }
}
