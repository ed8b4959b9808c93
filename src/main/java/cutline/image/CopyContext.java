package cutline.image;

import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.chain.ChainWriter;
import cutline.job.HeldLease;
import cutline.mongo.Server;
import cutline.run.LargeDocuments;
import cutline.run.RunBytes;
import cutline.run.RunReader;
import cutline.run.RunRef;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** What the workers of one holder's attempt share. */
final class CopyContext implements AutoCloseable {
    /** Of the heap, for the runs that are being uploaded. */
    private static final int UPLOADS_SHARE = 8;

    final Scanner scanner;
    final CopyRateLimit pace;
    final HeldLease heldLease;
    final Committed committed;
    final RunReader reader;
    private final Committer committer;
    private final List<BsonValue> incarnation;
    private final AtomicLong storedThisTurn = new AtomicLong();
    private volatile long bytesTotal;
    private volatile CopyShape shape;

    CopyContext(
            Scanner scanner,
            CopyRateLimit pace,
            ChainWriter<ImageState, Chunk> writer,
            Committed committed,
            Supplier<ImageState> state,
            RunReader reader) {
        this.scanner = scanner;
        this.pace = pace;
        this.heldLease = scanner.retries().heldLease();
        this.committed = committed;
        this.reader = reader;
        this.shape = pace.shapeFor(0);
        this.incarnation = incarnation();
        this.committer = new Committer(writer, state, this::noteCommitted, Budget.shareOfProcess(UPLOADS_SHARE));
    }

    Server server() {
        return scanner.snapshots().server();
    }

    void expect(long bytes) {
        bytesTotal = bytes;
        shape = pace.shapeFor(bytes);
        report();
    }

    CopyShape shape() {
        return shape;
    }

    /** With what is on its way. */
    long storedThisTurn() {
        return storedThisTurn.get();
    }

    /** The chunk is committed after all earlier ones, and perhaps after this has returned. */
    void commit(List<RunBytes> runs, List<RemainingIdRange> ranges) {
        ClusterTime time = scanner.snapshots().newest();
        commit(runs, stored -> new Chunk(stored, time, ranges));
    }

    /** The same for documents that were read in storage order. */
    void commitWithKeys(RunBytes run, RunBytes keys) {
        ClusterTime time = scanner.snapshots().newest();
        commit(
                List.of(run, keys),
                stored -> new Chunk(List.of(stored.getFirst()), time, List.of(), List.of(stored.getLast())));
    }

    private void commit(List<RunBytes> runs, Function<List<RunRef>, Chunk> chunk) {
        committer.handOver(runs, chunk);
        runs.forEach(run -> storedThisTurn.addAndGet(run.storedAs().apply("").rawBytes()));
        committer.awaitAllBut(isAlone() ? 0 : pace.chunksAhead());
    }

    void awaitCommits() {
        committer.awaitAllBut(0);
    }

    @Override
    public void close() {
        committer.close();
    }

    /** Huge documents are copied many times over on their way into a run, so the heap has room for one at a time, whichever job has it. */
    void alone(Runnable work) {
        LargeDocuments.runInTurnIf(true, heldLease::progressed, work);
    }

    boolean isAlone() {
        return LargeDocuments.hasTurn();
    }

    /**
     * Call before claiming that a scan in storage order saw everything. Replaying the oplog after a restart or a
     * rollback, or syncing anew, can give documents other record ids.
     */
    void requireSameRecordIds() {
        if (!incarnation().equals(incarnation)) {
            throw new IllegalStateException("the member restarted or rolled back during the copy");
        }
    }

    private List<BsonValue> incarnation() {
        BsonDocument repl =
                server().run(Server.ADMIN, Server.command("serverStatus")).getDocument("repl");
        return List.of(repl.getDocument("topologyVersion").getObjectId("processId"), repl.getInt32("rbid"));
    }

    private void noteCommitted(Chunk chunk) {
        committed.add(chunk);
        report();
    }

    private void report() {
        long done = committed.rawBytes();
        heldLease.report(done, Math.max(done, bytesTotal));
    }
}
