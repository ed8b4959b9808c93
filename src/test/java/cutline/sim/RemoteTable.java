package cutline.sim;

import com.mongodb.MongoException;
import cutline.control.Row;
import cutline.control.Table;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.bson.BsonDocument;

/** The world's control table, as one process reaches it. It lives in the config group, and is down when that is. */
record RemoteTable(SimProcess process, World world) implements Table {
    @Override
    public Optional<Row<BsonDocument>> get(String id) {
        return call(() -> world.table.get(id));
    }

    @Override
    public List<Row<BsonDocument>> list(Collection<String> prefixes) {
        return call(() -> world.table.list(prefixes));
    }

    @Override
    public Optional<Row<BsonDocument>> insert(String id, BsonDocument value) {
        return call(() -> written(world.table.insert(id, value)));
    }

    @Override
    public Optional<Row<BsonDocument>> replace(Row<?> expected, BsonDocument value) {
        return call(() -> written(world.table.replace(expected, value)));
    }

    @Override
    public boolean delete(Row<?> expected) {
        return call(() -> world.table.delete(expected));
    }

    private Optional<Row<BsonDocument>> written(Optional<Row<BsonDocument>> row) {
        row.ifPresent(world::rowWritten);
        return row;
    }

    private <T> T call(Supplier<T> request) {
        if (process.isCutOff() || world.areControlRowsDown()) {
            process.sleep(Duration.ofSeconds(1));
            throw new MongoException(World.INJECTED);
        }
        return process.call(request, () -> new MongoException(World.INJECTED));
    }
}
