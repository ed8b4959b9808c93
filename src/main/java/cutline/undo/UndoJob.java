package cutline.undo;

import cutline.base.Failure;
import cutline.base.Refused;
import cutline.control.Operation;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.job.PollBackoff;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.undo.write.LiveCollection;
import java.util.function.UnaryOperator;
import org.bson.BsonDocument;

/** One group's part of an undo. The leading group's holder leads it. {@link UndoState} lists the steps. */
public record UndoJob(AgentContext agent, Operation operation) implements Job {
    @Override
    public void run(HeldLease lease) {
        UndoContext context = context(lease, agent.cluster().sealing()::open);
        Runnable part = agent.group().leads() ? new UndoLeader(context)::run : () -> work(context);
        if (!Rejected.unless(part, ErrorCodes.UUID_MISMATCH, ErrorCodes.NAMESPACE_NOT_FOUND)) {
            throw LiveCollection.replaced(context.request().name());
        }
    }

    private void work(UndoContext context) {
        PollBackoff backoff = new PollBackoff(context.lease(), agent.clock());
        UndoState state = context.state();
        while (state.scope() == null && state.isWriting()) {
            backoff.pause("");
            state = context.state();
        }
        UndoWorker.runPartIfAny(context, state);
    }

    /** A shard's holder leaves the ending to the leader. */
    @Override
    public void fail(HeldLease lease, Failure failure) {
        UndoContext context = context(lease, UnaryOperator.identity());
        String where = agent.group().leads() ? "" : "on " + agent.group().name() + ", ";
        context.advance(state -> state.stopped(where + failure.getMessage(), Refused.kindOf(failure)));
        if (agent.group().leads()) {
            new UndoFinisher(context).finishAnyway();
        }
    }

    private UndoContext context(HeldLease lease, UnaryOperator<BsonDocument> filters) {
        return new UndoContext(
                agent, operation, operation.requestAs(UndoRequest.class).withEachFilter(filters), lease);
    }
}
