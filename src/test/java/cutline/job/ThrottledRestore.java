package cutline.job;

import cutline.base.Clock;
import cutline.control.BackupRules;
import cutline.control.ControlSnapshot;
import cutline.control.Operation;
import cutline.store.ForwardingStore;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import cutline.store.PacedStore;
import cutline.store.StoreUnavailable;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.bson.BsonDocument;

/** What an agent sees of a restore on a store that throttles as often as a test says. */
public final class ThrottledRestore {
    public static final ControlSnapshot RUNNING = new ControlSnapshot(
            null,
            BackupRules.NONE,
            new Operation("r", Operation.Kind.RESTORE, "a test", Instant.EPOCH, new BsonDocument(), null),
            List.of());

    private final ObjectStore store;
    private int refusalsLeft;

    public ThrottledRestore(Clock clock) {
        ObjectStore server = new ForwardingStore(new MemoryStore()) {
            @Override
            protected <T> T forward(Verb verb, String key, Supplier<T> call) {
                if (refusalsLeft-- > 0) {
                    throw new StoreUnavailable(StoreUnavailable.Kind.THROTTLED, "slow down", null);
                }
                return call.get();
            }
        };
        this.store = new PacedStore(server, clock);
    }

    public ObjectStore store() {
        return store;
    }

    public void callRefused(int times) {
        refusalsLeft = times;
        store.list("");
    }
}
