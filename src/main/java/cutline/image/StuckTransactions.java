package cutline.image;

import com.google.common.collect.Iterators;
import cutline.base.ClusterTime;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.Fold;
import cutline.fold.Folded;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.mongo.Coordinators;
import cutline.mongo.MemberOplog;
import cutline.mongo.NoOp;
import cutline.mongo.OpenTransactions;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import cutline.oplog.Decision;
import cutline.oplog.Namespaces;
import cutline.oplog.OplogDecoder;
import cutline.oplog.PreparedTransaction;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeysOnDisk;
import cutline.run.RunBytes;
import cutline.run.RunWriter;
import cutline.run.Sorter;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Lets a copy read at times after a transaction that its coordinator has decided, and that is still prepared on the
 * member. A scan may show such a transaction's documents as they were before it or after it. So they are worked out
 * here, from the oplog and their earlier state, and stored as a chunk of their own, and scans leave them out.
 */
final class StuckTransactions implements AutoCloseable {
    private static final int RUN_BYTES = 8 << 20;

    private final AgentContext context;
    private final HeldLease heldLease;
    private final Server member;
    private final Coordinators coordinators;
    private final Set<ClusterTime> passed = new HashSet<>();
    private final Set<ClusterTime> impassable = new HashSet<>();
    private final List<KeysOnDisk> workedOut = new CopyOnWriteArrayList<>();
    private @Nullable BiConsumer<List<RunBytes>, ClusterTime> commit;

    StuckTransactions(AgentContext context, HeldLease heldLease) {
        this.context = context;
        this.heldLease = heldLease;
        this.member = context.member().server();
        this.coordinators = new Coordinators(context.cluster(), context.clock());
    }

    /** Until this is called, only the catalog may be read, which a prepared transaction never changes. */
    void commitWith(BiConsumer<List<RunBytes>, ClusterTime> chunks) {
        commit = chunks;
    }

    /** Whether scans must leave the document out. */
    boolean hasWorkedOut(Key key) {
        return !workedOut.isEmpty() && workedOut.stream().anyMatch(keys -> keys.contains(key));
    }

    /** Passes those that it can, and returns the others. {@code now} is the member's majority point. */
    List<PreparedTransaction> pass(List<PreparedTransaction> prepared, ClusterTime now) {
        List<PreparedTransaction> overdue = prepared.stream()
                .filter(transaction -> transaction.isOverdue(now)
                        && !passed.contains(transaction.prepared())
                        && !impassable.contains(transaction.prepared()))
                .toList();
        for (Decision decision : coordinators.poll(overdue)) {
            ClusterTime commitTime = decision.commitTime();
            if (commitTime == null || commit == null || passed.contains(decision.prepared())) {
                passed.add(decision.prepared());
            } else if (!commitTime.isAfter(now)) {
                workOut(decision, commit);
            }
        }
        return prepared.stream()
                .filter(transaction -> !passed.contains(transaction.prepared()))
                .toList();
    }

    @Override
    public void close() {
        coordinators.close();
        workedOut.forEach(KeysOnDisk::close);
    }

    private void workOut(Decision decision, BiConsumer<List<RunBytes>, ClusterTime> chunks) {
        try (Sorter versions = new Sorter(RUN_BYTES);
                Sorter keys = new Sorter(RUN_BYTES)) {
            if (!readChanges(decision, versions, keys)) {
                impassable.add(decision.prepared());
                return;
            }
            // A commit is visible a moment before it is on record, but its entry's time is fixed first. So if there
            // is none up to this no-op, the documents just read were the earlier ones, and have not changed since.
            ClusterTime time = NoOp.write(context.place().primary());
            if (!isPreparedAt(decision.prepared(), time)) {
                return;
            }
            try (Cursor<Folded> documents = new Fold(ClusterTime.MIN, time).documents(versions.sorted())) {
                Iterator<Version> images = Iterators.transform(
                        documents,
                        document -> new Version(document.key(), time, 0, Version.Kind.IMAGE, document.bytes()));
                RunWriter.cut(images, RUN_BYTES).forEachRemaining(run -> chunks.accept(List.of(run), time));
            }
            chunks.accept(List.of(), time); // What it deleted is left out as of that time too.
            KeysOnDisk written = new KeysOnDisk();
            workedOut.add(written);
            try (Cursor<Key> sorted = keys.sorted().map(Version::key)) {
                written.addAll(sorted);
            }
        }
        passed.add(decision.prepared());
        heldLease.post(
                "copying past a transaction that was decided, and is still prepared since " + decision.prepared());
    }

    /** Adds its changes, and the documents that it updates. False if it is no longer in the oplog. */
    private boolean readChanges(Decision decision, Sorter versions, Sorter keys) {
        List<ClusterTime> chain = new ArrayList<>();
        for (ClusterTime time = decision.prepared(); !time.equals(ClusterTime.MIN); ) {
            chain.add(time);
            Optional<byte[]> entry = entryAt(time);
            if (entry.isEmpty()) {
                return false;
            }
            time = new ClusterTime(RawDocument.of(entry.get())
                    .require("prevOpTime")
                    .document()
                    .require("ts")
                    .longValue());
        }
        try (OplogDecoder decoder = new OplogDecoder(ClusterTime.MIN)) {
            for (ClusterTime time : chain.reversed()) {
                byte[] entry = entryAt(time).orElseThrow();
                decoder.accept(entry, versions::add);
                addUpdated(RawDocument.of(entry), versions);
            }
            // Only the order matters to the fold, and the decoder has not read as far as the commit time.
            decoder.decide(new Decision(decision.prepared(), decision.prepared()), version -> {
                versions.add(version);
                keys.add(new Version(version.key(), ClusterTime.MIN, 0, Version.Kind.DELETE, new byte[0]));
            });
        }
        return true;
    }

    /** A majority read does not wait for a prepared transaction, and gives the document as it was before. */
    private void addUpdated(RawDocument entry, Sorter versions) {
        for (Field element : entry.require("o").document().require("applyOps").document()) {
            RawDocument operation = element.document();
            String namespace = operation.require("ns").string();
            if (operation.require("op").string().equals("u") && Namespaces.isBackedUp(namespace)) {
                UUID collection = operation.require("ui").uuid();
                BsonValue id = RawDocument.of(Ids.only(operation.require("o2").document()))
                        .decode()
                        .get("_id");
                BsonDocument find = new BsonDocument("find", new BsonBinary(collection))
                        .append("filter", new BsonDocument("_id", new BsonDocument("$eq", id)))
                        .append("readConcern", Fields.of("level", "majority"));
                try (RawCursor found = member.open(namespace.substring(0, namespace.indexOf('.')), find)) {
                    found.forEach(document -> versions.add(new Version(
                            Key.of(collection, SortKey.ofId(document)),
                            ClusterTime.MIN,
                            0,
                            Version.Kind.IMAGE,
                            document)));
                }
                heldLease.progressed();
            }
        }
    }

    private Optional<byte[]> entryAt(ClusterTime time) {
        Optional<byte[]> entry = MemberOplog.of(member).at(time);
        heldLease.progressed();
        return entry;
    }

    private boolean isPreparedAt(ClusterTime prepared, ClusterTime time) {
        BsonDocument wait = BsonDocument.parse("{find: 'system.version', limit: 1, maxTimeMS: 3000}")
                .append("readConcern", Fields.of("level", "majority", "afterClusterTime", time.bson()));
        member.open(Server.ADMIN, wait).close();
        return OpenTransactions.prepared(member).stream()
                .anyMatch(transaction -> transaction.prepared().equals(prepared));
    }
}
