package cutline.restore.staging;

import com.google.common.collect.Lists;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.filebuild.Duplicates;
import cutline.fold.Definitions;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.ValidatorSyntax;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.InsertOptions;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.TtlRules;
import cutline.restore.schema.VerbatimInserts;
import cutline.restore.staging.FillProgress.Open;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** Puts a backup's documents into the collection that {@link cutline.restore.schema.Creation#createToFill} has made as {@code name}. */
public record CollectionWriter(Hosts hosts, Endpoint group, Planned planned, Name name, UUID uuid) {
    /** One batch after another, from the start. {@code onBytes} gets the size of each. */
    public void insertAll(ClusterAt past, List<Part> parts, LongConsumer onBytes) {
        for (Part part : parts) {
            try (Batches batches = Batches.of(past, source(), part, Open.start(0))) {
                batches.forEachRemaining(batch -> {
                    insert(batch, parts.size() > 1);
                    onBytes.accept(batch.stream()
                            .mapToLong(document -> document.length)
                            .sum());
                });
            }
        }
    }

    /** Unless the order counts, only the primary is waited for; see {@link Barrier}. {@code merging} says that several shards' documents meet here. */
    public void insert(List<byte[]> batch, boolean merging) {
        // In stretches, for the sake of a capped collection's order.
        for (int start = 0, end = 1; start < batch.size(); end++) {
            boolean verbatim = goesVerbatim(batch.get(start));
            if (end == batch.size() || goesVerbatim(batch.get(end)) != verbatim) {
                if (verbatim) {
                    insertVerbatim(batch.subList(start, end));
                } else {
                    insertPastValidator(batch.subList(start, end), merging);
                }
                start = end;
            }
        }
    }

    /** A document that a constraint refused would lose its place in the order. */
    private boolean goesVerbatim(byte[] document) {
        return VerbatimInserts.isNeededFor(document)
                || (source().keepsInsertionOrder() && InsertOptions.hasConstraint(source().options()));
    }

    private void insertVerbatim(List<byte[]> documents) {
        new VerbatimInserts(hosts.fence(), group).insert(name, documents);
    }

    private void insertPastValidator(List<byte[]> batch, boolean merging) {
        if (!InsertOptions.hasConstraint(source().options())) {
            insertAsUsual(batch, merging);
        } else if (!Rejected.unless(() -> insertAsUsual(batch, merging), ErrorCodes.DOCUMENT_INVALID)) {
            insertVerbatim(batch);
        }
    }

    private void insertAsUsual(List<byte[]> batch, boolean merging) {
        List<RawBsonDocument> documents = Lists.transform(batch, RawBsonDocument::new);
        BsonDocument insert = command("insert");
        insert.putAll(Fields.of("documents", documents, "ordered", false));
        // If an election could undo this batch, the next might reach the new primary first, and a repeat cannot mend
        // the order.
        if (!source().keepsInsertionOrder()) {
            insert.putAll(Fields.of("writeConcern", Fields.of("w", 1)));
        }
        insert.putAll(InsertOptions.asTheyWere(source().options(), source().isTimeSeries()));
        BsonArray duplicates = send(insert).getArray("writeErrors", new BsonArray());
        if (merging && !duplicates.isEmpty()) {
            requireSame(duplicates.stream()
                    .map(error ->
                            documents.get(error.asDocument().getNumber("index").intValue()))
                    .toList());
        }
    }

    /** Lowering a cap evicts nothing before the next insert. */
    public void restoreCap() {
        BsonDocument options = source().options();
        if (source().isCapped()) {
            BsonDocument collMod = command("collMod").append("cappedSize", options.get("size"));
            if (options.containsKey("max")) {
                collMod.append("cappedMax", options.get("max"));
            }
            group.change(name.db(), collMod);
        }
    }

    private BsonDocument send(BsonDocument insert) {
        Set<Integer> tolerated = Set.of(ErrorCodes.DUPLICATE_KEY);
        try {
            return group.change(name.db(), insert, tolerated);
        } catch (Rejected rejected) {
            if (rejected.code() != ErrorCodes.MIXED_SCHEMA) {
                throw rejected;
            }
            allowMixedBuckets(hosts, name);
            return group.change(name.db(), insert, tolerated);
        }
    }

    /** Buckets written by old versions can mix types in one field, and the collection must be told so. */
    public static void allowMixedBuckets(Hosts hosts, Name series) {
        Name view = series.visible();
        hosts.router()
                .change(
                        view.db(),
                        Fields.of("collMod", view.collection(), "timeseriesBucketsMayHaveMixedSchemaData", true));
    }

    /** A duplicate is usually an earlier try's work, but two shards may each have had a document with one id. */
    private void requireSame(List<RawBsonDocument> refused) {
        List<byte[]> documents =
                Lists.transform(refused, document -> RawDocument.of(document).copy());
        Set<ByteBuffer> held = new HashSet<>();
        BsonDocument find = command("find").append("filter", Fields.of("_id", Ids.among(documents)));
        group.scan(name.db(), find, document -> held.add(ByteBuffer.wrap(document)));
        for (RawBsonDocument document : refused) {
            if (!held.contains(document.getByteBuffer().asNIO())) {
                throw Duplicates.onTwoShards(planned.name().toString());
            }
        }
    }

    private BsonDocument command(String verb) {
        return Fields.of(verb, name.collection(), "collectionUUID", uuid);
    }

    /** Names what is not as in a finished copy whose secondary indexes are {@code indexSpecs}. */
    public Optional<String> differentDefinition(List<BsonDocument> indexSpecs) {
        BsonDocument wanted = source().options().clone();
        wanted.remove(TtlRules.SECONDS);
        Optional<BsonDocument> listed = LiveCatalog.options(group, name, uuid);
        if (listed.isEmpty()) {
            return Optional.of("it was dropped or renamed");
        }
        if (!listed.get().containsKey(ValidatorSyntax.OPTION) && ValidatorSyntax.isBrokenIn(wanted, group.server())) {
            wanted.remove(ValidatorSyntax.OPTION);
        }
        return Definitions.differentOption(wanted, listed.get())
                .map(option -> "its option " + option)
                .or(() -> indexes().firstOtherThan(indexSpecs).map(index -> "its index " + index));
    }

    public Indexes indexes() {
        return new Indexes(group, name, uuid);
    }

    private CollectionAt source() {
        return planned.source();
    }
}
