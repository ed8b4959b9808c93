package cutline.store.server;

import static cutline.store.StoreContract.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.SystemClock;
import cutline.store.ObjectStore;
import cutline.store.RequestLimit;
import cutline.store.StoreUnavailable;
import cutline.store.server.FaultyStoreProxy.Exchange;
import cutline.store.server.FaultyStoreProxy.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The real client and server, with a bad network or a failing store between them. */
class StoreFaultsIT {
    private static final byte[] BYTES = randomBytes(1, 2_000_000);

    @TempDir
    Path directory;

    private LocalStore server;
    private FaultyStoreProxy proxy;
    private ObjectStore store;

    @BeforeEach
    void start() throws IOException {
        server = new LocalStore(directory);
        proxy = new FaultyStoreProxy(server.endpoint());
        store = LocalStore.connect(proxy.endpoint(), "p");
    }

    @AfterEach
    void stop() throws IOException {
        store.close();
        proxy.close();
        server.close();
    }

    @Test
    void aLostReplyIsResolvedByReadingBack() {
        proxy.inject(StoreCall::isPut, Fault.LOSE_REPLY, 1);
        assertThat(store.create("key", BYTES)).isTrue();
        assertThat(proxy.exchanges()).extracting(Exchange::status).containsExactly(200, 412, 200);
        assertThat(proxy.exchanges().getFirst().call().pid())
                .isEqualTo(ProcessHandle.current().pid());
    }

    @Test
    void aConflictOrABusyStoreIsAskedAgain() {
        proxy.inject(StoreCall::isPut, Fault.CONFLICT, 1);
        proxy.inject(StoreCall::isPut, Fault.BUSY, 1);
        assertThat(store.putIfAbsent("key", BYTES)).isTrue();
        assertThat(proxy.exchanges()).extracting(Exchange::status).containsExactly(409, 503, 200);
    }

    @ParameterizedTest
    @CsvSource({
        "503,SlowDown",
        "503,SlowDownRead",
        "429,TooManyRequests",
        "503,KMS.ThrottlingException",
        "400,KMS.ThrottlingException",
        "503,ServiceUnavailable"
    })
    void aLimitOnRequestsFailsNone(int status, String code) {
        RequestLimit limit = new RequestLimit(20, new SystemClock());
        proxy.inject(StoreCall::isPut, new Fault.Answer(status, code), 5);
        assertThat(store.putIfAbsent("key", BYTES)).isTrue();
        proxy.inject(_ -> limit.refuses(), new Fault.Answer(status, code));

        assertThat(store.each(Collections.nCopies(80, "key"), key -> store.getRange(key, 7, 1)[0]))
                .containsOnly(BYTES[7]);
    }

    /** As MinIO does. */
    @Test
    void aStoreMayHangUpAfterEachRefusal() {
        store.create("key", BYTES);
        proxy.inject(StoreCall::isPut, Fault.HANG_UP);
        for (int round = 0; round < 10; round++) {
            assertThat(store.each(Collections.nCopies(32, "key"), key -> store.putIfAbsent(key, new byte[1])))
                    .containsOnly(false);
        }
    }

    @Test
    void aCutUploadLeavesNothing() throws Exception {
        proxy.inject(StoreCall::isPut, Fault.CUT_UPLOAD);
        assertThatThrownBy(() -> store.putIfAbsent("key", BYTES)).isInstanceOf(StoreUnavailable.class);
        assertThat(store.get("key")).isEmpty();
        for (int i = 0; i < 100 && files() > 0; i++) {
            Thread.sleep(100);
        }
        assertThat(files()).isZero();
    }

    @Test
    void anUploadThatChangedOnTheWayIsNotStored() {
        proxy.inject(StoreCall::isPut, Fault.CORRUPT_UPLOAD);
        assertThatThrownBy(() -> store.putIfAbsent("key", BYTES))
                .isInstanceOf(StoreUnavailable.class)
                .hasMessageContaining("BadDigest");
        assertThat(store.get("key")).isEmpty();
    }

    @Test
    void aCutDownloadIsNeverTakenForTheObject() {
        store.create("key", BYTES);
        proxy.inject(StoreCall::isGet, Fault.CUT_REPLY, 1);
        assertThat(store.require("key")).isEqualTo(BYTES);
        proxy.inject(StoreCall::isGet, Fault.CUT_REPLY, 2);
        assertThat(store.list("")).hasSize(1);
        proxy.inject(StoreCall::isGet, Fault.CUT_REPLY);
        assertThatThrownBy(() -> store.getRange("key", 10, 1000)).isInstanceOf(StoreUnavailable.class);
        assertThatThrownBy(() -> store.list("")).isInstanceOf(StoreUnavailable.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLY_EMPTIED", "BODY_LOST"})
    void aReplyWithNoBodyIsNeverTakenForAnEmptyAnswer(Fault.Wire fault) {
        store.create("key", BYTES);
        proxy.inject(StoreCall::isGet, fault, 1);
        assertThat(store.list("")).hasSize(1);
        proxy.inject(StoreCall::isGet, fault, 1);
        assertThat(store.require("key")).isEqualTo(BYTES);
        proxy.inject(StoreCall::isGet, fault);
        assertThatThrownBy(() -> store.list("")).isInstanceOf(StoreUnavailable.class);
    }

    @ParameterizedTest
    @CsvSource({"403,AccessDenied,credentials", "503,SlowDown,overloaded", "507,InsufficientStorage,full"})
    void anErrorIsNeverTakenForAnAnswer(int status, String code, String advice) {
        proxy.inject(_ -> true, new Fault.Answer(status, code));
        assertThatThrownBy(() -> store.putIfAbsent("key", BYTES))
                .isInstanceOf(StoreUnavailable.class)
                .hasMessageContainingAll("s3://backups/p", code, advice);
        assertThatThrownBy(() -> store.get("key")).isInstanceOf(StoreUnavailable.class);
    }

    @Test
    void aHungCallIsGivenUpAndSentAgain() {
        proxy.inject(StoreCall::isPut, Fault.HOLD, 1);
        assertThat(store.putIfAbsent("key", new byte[1])).isTrue();
    }

    @Test
    void anUploadThatStartsFirstAndEndsLastLoses() throws Exception {
        CompletableFuture<Boolean> stale;
        try (Rule held = proxy.inject(StoreCall::isPut, Fault.HOLD, 1)) {
            stale = CompletableFuture.supplyAsync(() -> store.create("slot", BYTES));
            held.awaitHits(1, Duration.ofSeconds(30));
            assertThat(store.create("slot", new byte[0])).isTrue();
        }
        assertThat(stale.get()).isFalse();
        assertThat(store.require("slot")).isEmpty();
    }

    private long files() throws IOException {
        try (Stream<Path> uploads = Files.list(directory.resolve(".uploads"))) {
            return uploads.count();
        }
    }
}
