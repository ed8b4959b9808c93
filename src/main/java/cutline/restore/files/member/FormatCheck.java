package cutline.restore.files.member;

import com.google.common.collect.Lists;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.index.EdgeDocuments;
import cutline.index.IndexSpec;
import cutline.mongo.Server;
import cutline.restore.files.WitnessEntries;
import cutline.wiredtiger.swap.FolderState;
import cutline.wiredtiger.swap.MemberFolder;
import cutline.wiredtiger.swap.StoredCollection;
import cutline.wiredtiger.swap.StoredIndex;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/**
 * Has a running member store every type of value, and compares its files with what we would have written. This shows
 * what no reply of the server does: the files' format, type bits, record ids and descending keys. The collections are
 * in {@code local}, so they are not replicated. See journal/sample-check.md.
 */
final class FormatCheck {
    private static final String DB = "local";
    private static final Duration CHECKPOINT_LIMIT = Duration.ofMinutes(5);

    /** A checkpoint that follows ours can overwrite the pages that are being read. */
    private static final int READINGS = 3;

    private static final BsonDocument ID_INDEX = BsonDocument.parse("{v: 2, name: '_id_', key: {_id: 1}}");

    private static final List<BsonDocument> INDEXES = List.of(
            BsonDocument.parse("{v: 2, name: 'single', key: {a: 1}}"),
            BsonDocument.parse("{v: 2, name: 'descending', key: {a: -1, b: 1}}"),
            BsonDocument.parse("{v: 2, name: 'unique', key: {a: 1, _id: -1}, unique: true}"));

    private static final List<Probe> PROBES = List.of(
            new Probe("cutline.probe", "{}"),
            new Probe("cutline.probe.clustered", "{clusteredIndex: {key: {_id: 1}, unique: true}}"));

    private record Probe(String name, String options) {
        String namespace() {
            return DB + "." + name;
        }
    }

    private record Filled(Probe probe, int documents) {}

    private final Server server;
    private final MemberFolder folder;

    FormatCheck(Server server, MemberFolder folder) {
        this.server = server;
        this.folder = folder;
    }

    /** Why the member cannot take files that we write. An exception says nothing either way. */
    synchronized Optional<String> difference() {
        List<byte[]> documents = EdgeDocuments.indexableBy(
                Stream.concat(Stream.of(ID_INDEX), INDEXES.stream()).toList());
        try {
            List<Filled> probes =
                    PROBES.stream().map(probe -> fill(probe, documents)).toList();
            for (int reading = 1; ; reading++) {
                server.run(Server.ADMIN, Server.command("fsync"), CHECKPOINT_LIMIT);
                try {
                    FolderState files = folder.readUnlocked();
                    return probes.stream()
                            .flatMap(filled -> difference(files, filled).stream())
                            .findFirst();
                } catch (Refused unreadable) {
                    if (reading == READINGS) {
                        return Optional.of(String.valueOf(unreadable.getMessage()));
                    }
                }
            }
        } finally {
            PROBES.forEach(this::drop);
        }
    }

    /** The server turns down ids that are equal or not allowed, and takes the rest. */
    private Filled fill(Probe probe, List<byte[]> documents) {
        drop(probe);
        BsonDocument create = Fields.of("create", probe.name());
        create.putAll(BsonDocument.parse(probe.options()));
        write(create);
        write(Fields.of("createIndexes", probe.name(), "indexes", INDEXES));
        BsonDocument reply = write(Fields.of(
                "insert",
                probe.name(),
                "documents",
                Lists.transform(documents, RawBsonDocument::new),
                "ordered",
                false));
        int stored = reply.getNumber("n").intValue();
        if (stored < documents.size() / 2) {
            throw new IllegalStateException("its member stored only " + stored + " documents in " + probe.namespace());
        }
        return new Filled(probe, stored);
    }

    private static Optional<String> difference(FolderState files, Filled filled) {
        String namespace = filled.probe().namespace();
        StoredCollection collection =
                files.collection(namespace).orElseThrow(() -> new Refused("its catalog does not list " + namespace));
        Optional<String> unknown = files.whyNotRecords(namespace);
        for (StoredIndex index : collection.indexes()) {
            unknown = unknown.or(() -> files.whyNotIndex(
                    namespace, index.name(), IndexSpec.of(index.spec()).formatVersion()));
        }
        if (unknown.isPresent()) {
            return unknown;
        }
        if (files.recordSum(namespace).entries() != filled.documents()) {
            throw new Refused("its files do not hold the documents of " + namespace);
        }
        return WitnessEntries.difference(files, namespace);
    }

    /** From 7.0 on, dropping what is not there succeeds. */
    private void drop(Probe probe) {
        write(Fields.of("drop", probe.name()));
    }

    private BsonDocument write(BsonDocument command) {
        return server.run(DB, command.append("writeConcern", Fields.of("w", 1)));
    }
}
