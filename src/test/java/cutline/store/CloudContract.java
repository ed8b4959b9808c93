package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy;
import cutline.store.server.FaultyStoreProxy.Rule;
import cutline.store.server.StoreCall;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the client of a cloud must also do, over a bad network. */
abstract class CloudContract extends StoreContract {
    private static final byte[] BYTES = randomBytes(1, 200_000);

    FaultyStoreProxy proxy;

    /** The server's one bucket. */
    abstract StoreAddress bucket();

    abstract ObjectStore client(StoreAddress address);

    @Override
    protected ObjectStore openEmpty() throws IOException {
        proxy = new FaultyStoreProxy(bucket().endpoint());
        return Stores.paced(client(StoreAddress.parse(bucket() + "/" + UUID.randomUUID(), proxy.endpoint())));
    }

    @AfterEach
    void closeProxy() throws IOException {
        proxy.close();
    }

    @Test
    void aLostReplyIsResolvedByReadingBack() {
        proxy.inject(StoreCall::isPut, Fault.LOSE_REPLY, 1);
        assertThat(store.create("key", BYTES)).isTrue();
        assertThat(proxy.exchanges())
                .allMatch(each -> each.call().pid() == ProcessHandle.current().pid());
    }

    @ParameterizedTest
    @EnumSource(names = {"UPLOAD_CUT", "UPLOAD_CORRUPTED"})
    void aSpoiltUploadIsNotStored(Fault.Wire fault) {
        proxy.inject(StoreCall::isPut, fault);
        assertThatThrownBy(() -> store.putIfAbsent("key", BYTES)).isInstanceOf(StoreUnavailable.class);
        assertThat(store.get("key")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLY_CUT", "REPLY_EMPTIED", "BODY_LOST"})
    void aSpoiltReplyIsNeverTakenForTheAnswer(Fault.Wire fault) {
        store.create("key", BYTES);
        proxy.inject(StoreCall::isGet, fault, 1);
        assertThat(store.list("")).hasSize(1);
        proxy.inject(StoreCall::isGet, fault, 1);
        assertThat(store.require("key")).isEqualTo(BYTES);
        proxy.inject(StoreCall::isGet, fault);
        assertThatThrownBy(() -> store.getRange("key", 10, 1000)).isInstanceOf(StoreUnavailable.class);
    }

    @Test
    void eachTryIsOneRequestAndThrottlingIsAPace() {
        try (Rule failing = proxy.inject(_ -> true, new Fault.Answer(500, "InternalError"))) {
            assertThatThrownBy(() -> store.get("key")).isInstanceOf(StoreUnavailable.class);
            assertThat(failing.hits()).isEqualTo(StoreRetries.TRIES);
        }
        proxy.inject(_ -> true, throttling(), StoreRetries.TRIES + 1);
        assertThat(store.putIfAbsent("key", BYTES)).isTrue();
    }

    @Test
    void soIsAny503() {
        proxy.inject(_ -> true, new Fault.Answer(503, "backendError"), StoreRetries.TRIES + 1);
        assertThat(store.putIfAbsent("key", BYTES)).isTrue();
    }

    abstract Fault throttling();

    @Test
    void aMissingBucketIsNoEmptyStore() {
        try (ObjectStore missing = client(StoreAddress.parse(bucket() + "-missing/prod", proxy.endpoint()))) {
            assertThatThrownBy(() -> missing.get("key")).hasMessageContaining("Create the");
            assertThatThrownBy(() -> missing.list("")).hasMessageContaining("Create the");
            assertThatThrownBy(() -> missing.delete("key")).hasMessageContaining("Create the");
        }
    }

    @Test
    void anInterruptEndsACall() throws InterruptedException {
        FutureTask<?> read = new FutureTask<>(() -> store.get("key"));
        try (Rule held = proxy.inject(_ -> true, Fault.HOLD)) {
            Thread reader = Thread.startVirtualThread(read);
            held.awaitHits(1, Duration.ofMinutes(2));
            reader.interrupt();
            assertThatThrownBy(read::get).hasCauseInstanceOf(CancellationException.class);
        }
    }
}
