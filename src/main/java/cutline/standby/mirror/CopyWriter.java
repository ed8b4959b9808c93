package cutline.standby.mirror;

import com.google.common.collect.Lists;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.InFlight;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.diff.Batcher;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.restore.fence.FencedTransactions;
import cutline.restore.fence.TransactionFence;
import cutline.restore.schema.InsertOptions;
import cutline.restore.schema.VerbatimInserts;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Sorter;
import cutline.run.Version;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/**
 * Writes documents to one copy. A unique value may change hands between any two batches, so a batch that is refused for
 * that is only deleted, and {@link #finish} puts it back once all others are written. Threads may share it.
 */
final class CopyWriter implements AutoCloseable {
    static final int LANES = TransactionFence.LANES;

    static final int BATCH_DOCUMENTS = 500;
    static final int BATCH_BYTES = 1 << 20;
    private static final long MEMORY_BYTES = Budget.shareOfProcess(18);

    private final MirrorContext context;
    private final FencedTransactions transactions;
    private final StrayWrites strays;
    private final MirrorCopy copy;
    private final boolean deletesFirst;
    private final Sorter owed = new Sorter(MEMORY_BYTES);

    private volatile boolean owesAny;

    enum Action {
        /** The copy is thought to lack the id. */
        INSERT,
        /** The copy is thought to hold another document with the very same id. */
        REPLACE,
        /** Deleting and inserting, which works whatever the copy holds. */
        RENEW,
        DELETE
    }

    /** {@code body} needs only its id for a delete. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Edit(Key key, Action action, byte[] body) {
        boolean deletes() {
            return action == Action.RENEW || action == Action.DELETE;
        }

        boolean inserts() {
            return action == Action.RENEW || action == Action.INSERT;
        }

        Edit as(Action other) {
            return action == Action.DELETE ? this : new Edit(key, other, body);
        }
    }

    /** With {@code deletesFirst}, two documents never share a value that they do not share at the start or the end. */
    CopyWriter(
            MirrorContext context,
            FencedTransactions transactions,
            StrayWrites strays,
            MirrorCopy copy,
            boolean deletesFirst) {
        this.context = context;
        this.transactions = transactions;
        this.strays = strays;
        this.copy = copy;
        this.deletesFirst = deletesFirst;
    }

    MirrorCopy copy() {
        return copy;
    }

    /** Each key may come once before {@link #finish}. */
    void write(List<Edit> batch) {
        List<Edit> now = batch.stream()
                .map(edit -> mustWait(edit) ? postpone(edit) : edit)
                .toList();
        if (!Rejected.unless(() -> writeOrRenew(now), ErrorCodes.DUPLICATE_KEY, ErrorCodes.DOCUMENT_INVALID)) {
            renew(now.stream().map(this::postpone).toList());
        }
    }

    /** Under a collation, another batch's delete could remove a new document whose id equals its own. */
    private boolean mustWait(Edit edit) {
        return deletesFirst || VerbatimInserts.isNeededFor(edit.body()) || (copy.isCollated() && edit.inserts());
    }

    private synchronized Edit postpone(Edit edit) {
        if (edit.action() != Action.DELETE) {
            owesAny = true;
            owed.add(new Version(edit.key(), ClusterTime.MIN, 0, Version.Kind.IMAGE, edit.body()));
        }
        return edit.as(Action.DELETE);
    }

    boolean owesAny() {
        return owesAny;
    }

    /** Call it once every {@link #write} has returned. */
    void finish(Runnable meanwhile) {
        try (Cursor<Version> documents = owed.sorted()) {
            insert(
                    documents.map(version -> new Edit(version.key(), Action.INSERT, version.body())),
                    _ -> meanwhile.run());
        }
    }

    /** {@code reached} is told of each key through which a majority holds them all. */
    void insert(Iterator<Edit> sorted, Consumer<Key> reached) {
        try (InFlight<Key> inFlight = new InFlight<>(LANES, reached)) {
            Batcher<Edit> batches = new Batcher<>(BATCH_DOCUMENTS, BATCH_BYTES, batch -> {
                inFlight.add(() -> insert(batch), batch.getLast().key());
                if (batch.getLast().body().length > BATCH_BYTES) {
                    inFlight.drain();
                }
            });
            sorted.forEachRemaining(edit -> batches.add(edit.key(), edit, edit.body().length));
            batches.flush();
            inFlight.drain();
        }
    }

    /** Only a constraint refuses a document; see {@link InsertOptions#hasConstraint}. */
    private void insert(List<Edit> batch) {
        if (!Rejected.unless(
                () -> insert(batch, edit -> VerbatimInserts.isNeededFor(edit.body())), ErrorCodes.DOCUMENT_INVALID)) {
            insert(batch, _ -> true);
        }
    }

    private void insert(List<Edit> batch, Predicate<Edit> goesVerbatim) {
        List<byte[]> verbatim = bodies(batch, goesVerbatim);
        writeOrRenew(Lists.transform(batch, edit -> goesVerbatim.test(edit) ? edit.as(Action.DELETE) : edit));
        verbatim.forEach(document -> strays.expect(copy.uuid(), document));
        new VerbatimInserts(context.hosts().fence(), context.primary()).insert(copy.name(), verbatim);
    }

    /** The server refuses some replacements that it takes as inserts, and a try that is repeated finds its work done. */
    private void writeOrRenew(List<Edit> batch) {
        try {
            commit(batch);
        } catch (Rejected _) {
            renew(batch);
        }
    }

    private void renew(List<Edit> batch) {
        List<Edit> renewals = Lists.transform(batch, edit -> edit.as(Action.RENEW));
        try {
            commit(renewals);
        } catch (Rejected rejected) {
            if (rejected.code() == ErrorCodes.TOO_LARGE_FOR_CACHE && batch.size() > 1) {
                Lists.partition(batch, Math.ceilDiv(batch.size(), 2)).forEach(this::renew);
            } else if (rejected.code() == ErrorCodes.MIXED_SCHEMA) {
                context.command(
                        List.of(copy.edit("collMod", Fields.of("timeseriesBucketsMayHaveMixedSchemaData", true))));
                commit(renewals);
            } else {
                throw rejected;
            }
        }
    }

    private void commit(List<Edit> batch) {
        String db = copy.name().db();
        List<BsonDocument> deletes = Lists.transform(
                copy.filtersFor(bodies(batch, Edit::deletes)), filter -> Fields.of("q", filter, "limit", 0));
        List<BsonDocument> updates = Lists.transform(
                bodies(batch, edit -> edit.action() == Action.REPLACE),
                body -> Fields.of("q", new RawBsonDocument(Ids.only(body)), "u", new RawBsonDocument(body)));
        List<BsonDocument> inserts = Lists.transform(bodies(batch, Edit::inserts), RawBsonDocument::new);
        transactions.commit(write -> {
            if (!deletes.isEmpty()) {
                write.send(db, copy.command("delete", "deletes", deletes));
            }
            if (!updates.isEmpty() && write.send(db, storing("update", "updates", updates)) != updates.size()) {
                throw new Rejected("a replacement changed nothing", ErrorCodes.BAD_VALUE);
            }
            if (!inserts.isEmpty()) {
                write.send(db, storing("insert", "documents", inserts));
            }
        });
    }

    private BsonDocument storing(String verb, String field, List<BsonDocument> items) {
        BsonDocument command = copy.command(verb, field, items);
        command.putAll(
                InsertOptions.asTheyWere(copy.entry().options(), copy.entry().isTimeSeries()));
        return command;
    }

    private static List<byte[]> bodies(List<Edit> batch, Predicate<Edit> wanted) {
        return batch.stream().filter(wanted).map(Edit::body).toList();
    }

    @Override
    public synchronized void close() {
        owed.close();
    }
}
