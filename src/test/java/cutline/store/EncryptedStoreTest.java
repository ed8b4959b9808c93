package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.base.Refused;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncryptedStoreTest extends StoreContract {
    private static final byte[] BYTES = randomBytes(1, 100_000);

    @TempDir
    Path folder;

    private final MemoryStore raw = new MemoryStore();
    private KeyFile keyFile;

    @Override
    protected ObjectStore openEmpty() {
        keyFile = new KeyFile(folder.resolve("key.json"));
        keyFile.create();
        return new MarkedStore(raw, keyFile);
    }

    @Test
    void contentIsNotReadableInTheStore() {
        byte[] id = "shipment-4711".getBytes(StandardCharsets.UTF_8);
        store.create("a", Bytes.concat(id, id, id));
        assertThat(Bytes.indexOf(raw.require("a"), id)).isEqualTo(-1);
    }

    @Test
    void readsEveryLengthAndOffsetAroundASegmentsEnd() {
        for (int end : new int[] {16_328, 32_696}) {
            for (int length = end - 2; length <= end + 2; length++) {
                String key = "k" + length;
                byte[] bytes = randomBytes(length, length);
                store.create(key, bytes);
                assertThat(store.require(key)).isEqualTo(bytes);
                for (int offset = end - 3; offset <= end + 20; offset++) {
                    assertThat(store.getRange(key, offset, 2))
                            .isEqualTo(
                                    Arrays.copyOfRange(bytes, Math.min(offset, length), Math.min(offset + 2, length)));
                }
            }
        }
    }

    @Test
    void onlyTheFirstRangedReadOfAnObjectCostsASecondRequest() {
        store.create("a", BYTES);
        raw.resetCounts();
        store.getRange("a", 90_000, 100);
        store.getRange("a", 50_000, 100);
        assertThat(raw.requests()).isEqualTo(3);
        assertThat(raw.bytesRead()).isLessThanOrEqualTo(2L * Keys.SEGMENT_BYTES + Envelope.HEAD_BYTES);
    }

    @Test
    void readsANameThatWasDeletedAndWrittenAgain() {
        store.create("a", randomBytes(2, 60_000));
        store.getRange("a", 50_000, 100);
        store.delete("a");
        store.create("a", BYTES);
        assertThat(store.getRange("a", 60_000, 100)).isEqualTo(Arrays.copyOfRange(BYTES, 60_000, 60_100));
    }

    @Test
    void noticesAnyChangedByte() {
        store.create("a", randomBytes(1, 200));
        byte[] stored = raw.require("a");
        for (int i = 0; i < stored.length; i++) {
            byte[] changed = stored.clone();
            changed[i] ^= 0x40;
            raw.overwrite("a", changed);
            assertThatThrownBy(() -> store.get("a")).isInstanceOf(Failure.class);
            assertThatThrownBy(() -> store.getRange("a", 10, 150)).isInstanceOf(Failure.class);
        }
    }

    @Test
    void noticesAnObjectThatWasMovedCutOrExtended() {
        store.create("a", BYTES);
        byte[] stored = raw.require("a");
        raw.overwrite("moved", stored);
        assertThatThrownBy(() -> store.get("moved")).isInstanceOf(Damaged.class);
        assertThatThrownBy(() -> store.getRange("moved", 50_000, 1)).isInstanceOf(Damaged.class);
        raw.overwrite("a", Arrays.copyOf(stored, (int) Envelope.segmentEnd(0)));
        assertThatThrownBy(() -> store.get("a")).isInstanceOf(Damaged.class);
        assertThatThrownBy(() -> store.getRange("a", 0, 50_000)).isInstanceOf(Damaged.class);
        raw.overwrite("a", Arrays.copyOf(stored, stored.length + 1));
        assertThatThrownBy(() -> store.get("a")).isInstanceOf(Damaged.class);
    }

    @Test
    void refusesAMissingOrWrongKeyBeforeWritingAnything() {
        store.create("a", BYTES);
        KeyFile other = new KeyFile(folder.resolve("other.json"));
        List<ObjectStore.Listed> before = raw.list("");

        assertRefused(new MarkedStore(raw, null), "no key was given");
        assertRefused(new MarkedStore(raw, other), "cannot read the key file");
        other.create();
        assertRefused(new MarkedStore(raw, other), "wrong key");
        assertThat(raw.list("")).isEqualTo(before);
    }

    /** A run of bytes from the id into the length, and one byte of the id with one of the first segment. */
    @ParameterizedTest
    @ValueSource(strings = {"4 5 6 7 11", "7 100"})
    void aChangedKeyIdIsDamageBesideOtherDamageToo(String places) {
        store.create("a", BYTES);
        byte[] changed = raw.require("a").clone();
        Splitter.on(' ').split(places).forEach(place -> changed[Integer.parseInt(place)] ^= 1);
        raw.overwrite("a", changed);

        assertThatThrownBy(() -> store.get("a")).isInstanceOf(Damaged.class);
        assertThatThrownBy(() -> store.getRange("a", 1, 1)).isInstanceOf(Damaged.class);
    }

    @Test
    void aChangedKeyIdIsDamageAndNotAWrongKey() {
        store.create("a", BYTES);
        byte[] changed = raw.require("a").clone();
        changed[7] ^= 1;
        raw.overwrite("a", changed);

        assertThatThrownBy(() -> store.get("a")).isInstanceOf(Damaged.class);
        assertThatThrownBy(() -> store.getRange("a", 1, 1)).isInstanceOf(Damaged.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", Stores.FIRST_LEDGER})
    void anIdThatTheStoreNeverHadIsDamageWhateverElseWasChanged(String name) {
        List.of("a", Stores.FIRST_LEDGER, Stores.SPARES + Stores.FIRST_LEDGER)
                .forEach(each -> store.create(each, BYTES));
        byte[] changed = raw.require(name).clone();
        IntStream.of(4, 5, 6, 7, 100).forEach(place -> changed[place] ^= 1);
        raw.overwrite(name, changed);
        ObjectStore reader = new MarkedStore(raw, keyFile);

        assertThatThrownBy(() -> reader.get(name)).isInstanceOf(Damaged.class);
        assertThatThrownBy(() -> reader.getRange(name, 1, 1)).isInstanceOf(Damaged.class);
    }

    @Test
    void aKeyThatAnotherHostHasUsedIsNoDamage() throws IOException {
        RotatedKeys hosts = RotatedKeys.over(raw, Files.createDirectory(folder.resolve("hosts")));
        hosts.behind().create(Stores.FIRST_LEDGER, BYTES);
        hosts.ahead().create("a", BYTES);

        assertThatThrownBy(() -> hosts.behind().get("a")).matches(Refused::isForLackOfKey);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsOneFromBeforeTheStoreListedItsKeys(boolean listedWithOutdatedFile) throws IOException {
        RotatedKeys hosts = RotatedKeys.over(raw, Files.createDirectory(folder.resolve("hosts")));
        List<ObjectStore.Listed> kept = listedWithOutdatedFile ? raw.list(KeyIds.PREFIX) : List.of();
        (listedWithOutdatedFile ? hosts.ahead() : hosts.behind()).create(Stores.FIRST_LEDGER, BYTES);
        hosts.ahead().create("a", BYTES);
        raw.list(KeyIds.PREFIX).stream().filter(id -> !kept.contains(id)).forEach(id -> raw.delete(id.key()));

        assertThatThrownBy(() -> hosts.behind().get("a")).matches(Refused::isForLackOfKey);
    }

    @Test
    void listingsPassOverTheKeyIds() {
        keyFile.rotate();
        List.of("a", "y", "z").forEach(name -> store.create(name, BYTES));

        assertThat(store.list("", 2)).extracting(ObjectStore.Listed::key).containsExactly("a", "y");
        assertThat(store.listAfter("", "a", 1))
                .extracting(ObjectStore.Listed::key)
                .containsExactly("y");
    }

    @Test
    void refusesAKeyForAPlainStore() {
        new MarkedStore(raw, null).create("a", BYTES);
        assertRefused(store, "not encrypted");
    }

    @Test
    void readingLeavesNoMark() {
        assertThat(store.list("")).isEmpty();
        assertThat(store.get("a")).isEmpty();
        assertThat(raw.list("")).isEmpty();
    }

    @Test
    void aRunningProcessFollowsARotation() throws IOException {
        Path file = folder.resolve("key.json");
        store.create("old", BYTES);
        ObjectStore behind = new MarkedStore(raw, new KeyFile(Files.copy(file, folder.resolve("behind.json"))));
        int prepared = new KeyFile(file).prepare();
        ObjectStore ready = new MarkedStore(raw, new KeyFile(Files.copy(file, folder.resolve("ready.json"))));
        store.create("between", BYTES);
        assertThat(new KeyFile(file).rotate()).isEqualTo(prepared);
        store.create("new", BYTES);

        assertThat(store.require("old")).isEqualTo(BYTES);
        assertThat(behind.require("between")).isEqualTo(BYTES);
        assertThat(ready.require("new")).isEqualTo(BYTES);
        assertThatThrownBy(() -> behind.get("new")).hasMessageContaining(Integer.toUnsignedString(prepared));
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void anotherStoresKeyFileAtThePathSpoilsNothing() throws IOException {
        Path file = folder.resolve("key.json");
        Path right = Files.copy(file, folder.resolve("right.json"));
        store.create("before", BYTES);
        Files.delete(file);
        new KeyFile(file).create();

        store.create("during", BYTES);

        assertThat(store.require("before")).isEqualTo(BYTES);
        assertThat(new MarkedStore(raw, new KeyFile(right)).require("during")).isEqualTo(BYTES);
        assertRefused(new MarkedStore(raw, new KeyFile(file)), "wrong key");
    }

    @Test
    void aCopyFromBeforeARotationIsNotFollowed() throws IOException {
        Path file = folder.resolve("key.json");
        String earlier = Files.readString(file);
        store.create("old", BYTES);
        new KeyFile(file).rotate();
        store.create("new", BYTES);

        Files.writeString(file, earlier);

        assertThat(store.require("new")).isEqualTo(BYTES);
    }

    @Test
    void aWriterNoticesThatTheStoreWasBegunAgainUnderAnotherKey() {
        ObjectStore running = new MarkedStore(raw, keyFile, Duration.ofNanos(1));
        running.create("a", BYTES);
        raw.list("").forEach(object -> raw.delete(object.key()));
        KeyFile other = new KeyFile(folder.resolve("other.json"));
        other.create();
        new MarkedStore(raw, other).create("b", BYTES);

        assertThatThrownBy(() -> running.create("c", BYTES)).hasMessageContaining("wrong key");
        assertThat(raw.get("c")).isEmpty();
    }

    @Test
    void aKeyFileIsNeverReplacedOrQuoted() throws IOException {
        assertThatThrownBy(keyFile::create).isInstanceOf(Refused.class).hasMessageContaining("exists");
        for (String text : new String[] {"", "hunter2", "{}", "{\"key\": \"hunter2\"}", "[1]", "{\"key\": []}"}) {
            KeyFile wrong = new KeyFile(Files.writeString(folder.resolve("wrong"), text));
            assertThatThrownBy(wrong::rotate)
                    .isInstanceOf(Refused.class)
                    .hasMessageContaining("is not a key file")
                    .hasMessageNotContaining("hunter2");
        }
    }

    private static void assertRefused(ObjectStore opened, String reason) {
        assertThatThrownBy(() -> opened.list("")).isInstanceOf(Refused.class).hasMessageContaining(reason);
        assertThatThrownBy(() -> opened.create("b", BYTES))
                .isInstanceOf(Refused.class)
                .hasMessageContaining(reason);
    }
}
