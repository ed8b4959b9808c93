package cutline.mongo;

import com.google.common.hash.Hashing;
import com.mongodb.MongoServerException;
import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.chain.StoredForm;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Sealing;
import cutline.control.Sealing.Keyset;
import cutline.control.Table;
import cutline.store.ObjectStore;
import cutline.store.StoreUnavailable;
import cutline.store.Stores;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The cluster's key pair for {@link Sealing}, made when it is first needed. The private key is in a table that the operator's
 * role cannot read, and the public one in a table that it cannot write.
 * A command with that role asks the agents for a copy in the store, whose credentials show every document anyway.
 */
public final class SealingKeys {
    private static final String FOLDER = "sealing/";
    private static final StoredForm<Keyset> STORED = StoredForm.of(Keyset.class);
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration POLL = Duration.ofMillis(250);

    private final Control control;
    private final Rows<Keyset> privateRow;
    private final Rows<Keyset> publicRow;
    private final Rows<Wanted> wanted;

    public record Wanted(boolean inStore) {}

    SealingKeys(Table hidden, Table approvals, Control control) {
        this.control = control;
        this.privateRow = new Rows<>(hidden, "sealing/private", Keyset.class);
        this.publicRow = new Rows<>(approvals, "sealing/public", Keyset.class);
        this.wanted = new Rows<>(control.table(), "sealing/wanted/", Wanted.class);
    }

    Sealing sealing() {
        return new Sealing(
                () -> ifAllowed().map(Keyset::publicPart).orElseGet(this::published),
                () -> ifAllowed().orElseGet(this::fromStore));
    }

    /** An agent's part. {@code withOwnStore} runs its argument only if this agent may write to the cluster's store. */
    public void answerRequests(Consumer<Consumer<Archive>> withOwnStore) {
        for (Row<Wanted> request : wanted.list()) {
            Keyset key = own();
            publicRow.put(Rows.ONLY, key.publicPart());
            if (request.value().inStore() && request.age().compareTo(PATIENCE) < 0) {
                withOwnStore.accept(archive -> {
                    archive.store().putIfAbsent(objectOf(key.publicPart()), STORED.encode(key));
                    wanted.delete(request);
                });
            } else {
                wanted.delete(request);
            }
        }
    }

    private Keyset own() {
        while (true) {
            Optional<Row<Keyset>> row =
                    privateRow.get(Rows.ONLY).or(() -> privateRow.insert(Rows.ONLY, Keyset.newPrivate()));
            if (row.isPresent()) {
                return row.get().value();
            }
        }
    }

    private Optional<Keyset> ifAllowed() {
        try {
            return Optional.of(own());
        } catch (MongoServerException e) {
            if (e.getCode() != ErrorCodes.UNAUTHORIZED) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private Keyset published() {
        return askUnlessThere(new Wanted(false), () -> publicRow.value(Rows.ONLY));
    }

    private Keyset fromStore() {
        String object = objectOf(published());
        try (ObjectStore store = Stores.open(control.requireSettings().store())) {
            return askUnlessThere(new Wanted(true), () -> STORED.get(store, object));
        } catch (Failure | StoreUnavailable e) {
            throw new Refused("to see documents' ids, log in with the role " + Access.BACKUP.role()
                    + ", or have the store's credentials: " + e.getMessage());
        }
    }

    private Keyset askUnlessThere(Wanted request, Supplier<Optional<Keyset>> look) {
        return look.get().orElseGet(() -> {
            wanted.put(request.inStore() ? "private" : "public", request);
            Clock clock = new SystemClock();
            for (Duration start = clock.uptime(); clock.since(start).compareTo(PATIENCE) < 0; clock.sleep(POLL)) {
                Optional<Keyset> key = look.get();
                if (key.isPresent()) {
                    return key.get();
                }
            }
            throw new Refused("no agent has handed over the key for documents' ids; see 'cutline status'");
        });
    }

    private static String objectOf(Keyset publicKey) {
        return FOLDER + Hashing.sha256().hashBytes(publicKey.bytes().getData());
    }
}
