package cutline.cli;

import cutline.cli.input.Filters;
import cutline.mongo.Connector;
import cutline.mongo.Failovers;
import cutline.mongo.FilterJudge;
import cutline.mongo.Server;
import cutline.search.Where;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** A filter from the command line, with the server that judges what Cutline cannot. */
final class TypedFilter implements AutoCloseable {
    private final Where where;
    private final @Nullable Connector connector;

    /** With no {@code text} it matches everything. */
    TypedFilter(String option, @Nullable String text, StoreOption store) {
        if (text == null) {
            where = Where.EVERYTHING;
            connector = null;
            return;
        }
        BsonDocument filter = Filters.parse(option, text);
        connector = store.cluster().isGiven() ? new Connector(store.cluster().uri()) : null;
        Server server = connector == null ? null : connector.asGiven();
        // With --from, the cluster in the environment may well be the one that is down.
        where = store.from().isPresent()
                ? new Where(
                        filter,
                        options ->
                                FilterJudge.unchecked(filter, options, server).outlastingElections())
                : new Where(
                        filter,
                        options -> Failovers.read(() -> FilterJudge.of(filter, options, server))
                                .outlastingElections());
    }

    Where where() {
        return where;
    }

    @Override
    public void close() {
        if (connector != null) {
            connector.close();
        }
    }
}
