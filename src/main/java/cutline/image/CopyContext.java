package cutline.image;

import cutline.job.HeldLease;
import cutline.mongo.Server;
import cutline.run.LargeDocuments;
import cutline.run.RunBytes;
import cutline.run.RunReader;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** What the workers of one holder's attempt share. */
final class CopyContext {
    final Scanner scanner;
    final CopyRateLimit pace;
    final HeldLease heldLease;
    final Committed committed;
    final RunReader reader;
    private final Committer committer;
    private final List<BsonValue> incarnation;
    private final long bytesAtStart;
    private volatile long bytesTotal;

    CopyContext(Scanner scanner, CopyRateLimit pace, Committer committer, RunReader reader) {
        this.scanner = scanner;
        this.pace = pace;
        this.heldLease = scanner.retries().heldLease();
        this.committer = committer;
        this.committed = committer.committed();
        this.reader = reader;
        this.bytesAtStart = committed.rawBytes();
        this.incarnation = incarnation();
    }

    Server server() {
        return scanner.snapshots().server();
    }

    void expect(long bytes) {
        bytesTotal = bytes;
        report();
    }

    long storedThisTurn() {
        return committed.rawBytes() - bytesAtStart;
    }

    void commit(List<RunBytes> runs, List<RemainingIdRange> ranges) {
        commit(new Chunk(committer.upload(runs), scanner.snapshots().newest(), ranges));
    }

    /** For documents that were read in storage order. */
    void commitWithKeys(RunBytes run, RunBytes keys) {
        commit(new Chunk(
                committer.upload(List.of(run)),
                scanner.snapshots().newest(),
                List.of(),
                committer.upload(List.of(keys))));
    }

    private void commit(Chunk chunk) {
        committer.commit(chunk);
        report();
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

    private void report() {
        long done = committed.rawBytes();
        heldLease.report(done, Math.max(done, bytesTotal));
    }
}
