package cutline.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.Erasure;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SameStoreTest {
    @TempDir
    Path parent;

    @ParameterizedTest
    @ValueSource(strings = {"id/production", CopyFence.FOLDER + "fence/1"})
    void aRequestsAddressOpensOnlyTheStoreThatItWasPlannedFrom(String mark) throws IOException {
        Path mount = parent.resolve("mount");
        StoreAddress typed = StoreAddress.parse("file://" + mount, null);
        StoreAddress sent;
        try (ObjectStore planned = begin(mount, typed, mark)) {
            sent = Records.fromDocument(
                    Records.toDocument(SameStore.pin(typed, new Archive(planned))), StoreAddress.class);
        }
        try (ObjectStore same = Stores.open(sent)) {
            assertThat(same.get(mark)).isPresent();
        }

        Files.move(mount, parent.resolve("elsewhere"));
        begin(mount, typed, "id/staging").close();

        try (ObjectStore other = Stores.open(sent)) {
            assertThatThrownBy(() -> other.get("id/staging")).isInstanceOf(Refused.class);
        }
    }

    @Test
    void norDoesItOpenACopyOfThatFolderWhichLacksAnErasure() throws IOException {
        Path mount = parent.resolve("mount");
        StoreAddress typed = StoreAddress.parse("file://" + mount, null);
        ClusterTime through = ClusterTime.of(1_800_000_000, 1);
        StoreAddress sent;
        StoreAddress sentForLater;
        try (ObjectStore planned = begin(mount, typed, "id/production")) {
            Archive archive = new Archive(planned);
            archive.erasures()
                    .add(new Erasure(
                            List.of("shop.people"),
                            List.of(),
                            List.of(Fields.of("_id", 1)),
                            ClusterTime.MIN,
                            through,
                            through.instant()));
            sent = SameStore.pinErasures(SameStore.pin(typed, archive), archive, through);
            sentForLater = SameStore.pinErasures(SameStore.pin(typed, archive), archive, through.next());
        }
        try (ObjectStore same = Stores.open(sent)) {
            assertThat(same.get("id/production")).isPresent();
        }

        Files.move(mount, parent.resolve("elsewhere"));
        begin(mount, typed, "id/production").close();

        try (ObjectStore old = Stores.open(sent);
                ObjectStore enough = Stores.open(sentForLater)) {
            assertThatThrownBy(() -> old.get("id/production")).isInstanceOf(Refused.class);
            assertThat(enough.get("id/production")).isPresent();
        }
    }

    private static ObjectStore begin(Path mount, StoreAddress address, String mark) throws IOException {
        Files.createDirectory(mount);
        Stores.create(address);
        ObjectStore store = Stores.open(address);
        store.create(mark, new byte[0]);
        return store;
    }
}
