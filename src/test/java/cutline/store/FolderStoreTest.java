package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.store.ObjectStore.Listed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FolderStoreTest extends StoreContract {
    @TempDir
    Path parent;

    private Path folder;
    private StoreAddress address;

    @Override
    protected ObjectStore openEmpty() throws IOException {
        folder = Files.createDirectory(parent.resolve("a store"));
        address = StoreAddress.parse("file://" + folder, null);
        Stores.create(address);
        return Stores.open(address);
    }

    @Test
    void aFolderThatIsNotMountedIsNoEmptyStore() throws IOException {
        store.create("a/key", new byte[1]);
        Files.move(folder, parent.resolve("away"));
        Files.createDirectory(folder);

        List<ThrowingCallable> calls = List.of(
                () -> store.get("a/key"),
                () -> store.getRange("a/key", 0, 1),
                () -> store.list("a/"),
                () -> store.putIfAbsent("a/key", new byte[2]),
                () -> store.delete("a/key"));
        calls.forEach(call -> assertThatThrownBy(call)
                .hasMessageContaining("is mounted")
                .isInstanceOfSatisfying(
                        StoreUnavailable.class,
                        e -> assertThat(e.saysNoSuchBucket()).isFalse()));
        assertThat(folder).isEmptyDirectory();

        Files.delete(folder);
        assertThatThrownBy(() -> Stores.create(address)).isInstanceOf(Refused.class);
        Files.move(parent.resolve("away"), folder);
        assertThat(store.require("a/key")).hasSize(1);
    }

    /** Separate clients share no lock, like separate processes. With no retries, a lost race would show. */
    @Test
    void writersOutlastDeletesThatRemoveTheirFolder() {
        Parallel.forEach(4, IntStream.range(0, 4).boxed().toList(), writer -> {
            try (ObjectStore own = new FolderStore(address)) {
                String key = "deep/in/here/" + writer;
                for (int round = 0; round < 100; round++) {
                    assertThat(own.putIfAbsent(key, new byte[round])).isTrue();
                    assertThat(own.list("deep/")).extracting(Listed::key).contains(key);
                    own.delete(key);
                }
            }
        });
        assertThat(store.list("")).isEmpty();
        assertThat(folder.resolve(FolderStore.MARK)).isEmptyDirectory();
    }

    @Test
    void theFileSystemsOwnNamesAreNoObjects() throws IOException {
        store.create("log/1", new byte[1]);
        Files.createFile(folder.resolve("log/.nfs0000000000a1"));
        Files.createFile(
                Files.createDirectories(folder.resolve(".snapshot/log")).resolve("0"));

        assertThat(store.list("")).extracting(Listed::key).containsExactly("log/1");
    }

    @Test
    void noKeyLeavesTheFolder() {
        assertThatThrownBy(() -> store.get("../other")).isInstanceOf(IllegalArgumentException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {FolderStore.MARK, "log"})
    void noLinkBelowTheFolderIsFollowed(String name) throws IOException {
        Path elsewhere = Files.createDirectory(parent.resolve("elsewhere"));
        Path old = Files.setLastModifiedTime(Files.createFile(elsewhere.resolve("old")), FileTime.from(Instant.EPOCH));
        Files.deleteIfExists(folder.resolve(name));
        Files.createSymbolicLink(folder.resolve(name), elsewhere);

        List<ThrowingCallable> calls = List.of(
                () -> store.get("log/old"),
                () -> store.list("log/"),
                () -> store.putIfAbsent("log/new", new byte[1]),
                () -> store.delete("log/old"));

        calls.forEach(call -> assertThatThrownBy(call).hasMessageContaining("symbolic link"));
        assertThat(elsewhere.toFile().listFiles()).containsExactly(old.toFile());
    }

    /** Any other user has only its own rights to begin with. */
    @Test
    void rootChangesAFolderWithItsOwnersRights() throws Exception {
        if (Files.getAttribute(folder, "unix:uid").equals(FileSystemUser.ROOT)) {
            Files.setAttribute(parent, "unix:mode", 0755);
            Files.setAttribute(folder, "unix:uid", 65534);
        }

        Path made = FileSystemUser.asOwnerOf(folder, () -> Files.createFile(folder.resolve("made")));

        assertThat(Files.getOwner(made)).isEqualTo(Files.getOwner(folder));
        assertThat(Files.getOwner(Files.createFile(parent.resolve("later")))).isEqualTo(Files.getOwner(parent));
    }

    @Test
    void onlyOldUploadsAreRemoved() throws IOException {
        Path old = Files.createFile(folder.resolve(FolderStore.MARK).resolve("old"));
        Path underWay = Files.createFile(old.resolveSibling("new"));
        Files.setLastModifiedTime(old, FileTime.from(Instant.EPOCH));

        store.create("key", new byte[1]);

        assertThat(old).doesNotExist();
        assertThat(underWay).exists();
    }

    @Test
    void filesArePrivateUnlessTheFolderIsAGroups() throws IOException {
        store.create("private/key", new byte[1]);
        Files.setAttribute(folder, "unix:mode", 02770);
        store.create("shared/key", new byte[1]);

        assertThat(List.of(mode("private"), mode("private/key"), mode("shared"), mode("shared/key")))
                .containsExactly(0700, 0600, 02770, 0660);
    }

    /** Root takes on the owner's identity, with none of its own groups or rights, for as long as it writes. */
    @Test
    void anOwnerOutsideTheGroupSharesAllThatItWrites(@TempDir(factory = ReachedByAll.class) Path top) throws Exception {
        assumeTrue((int) Files.getAttribute(top, "unix:uid") == FileSystemUser.ROOT, "needs root");
        int owner = 61_001;
        int group = 61_000;
        Files.setAttribute(top, "unix:mode", 0755);
        Path home = Files.createDirectory(top.resolve("home"));
        Path shared = Files.createDirectory(top.resolve("prod"));
        for (Path owned : List.of(home, shared)) {
            Files.setAttribute(owned, "unix:uid", owner);
        }
        Files.setAttribute(home, "unix:gid", owner);
        Files.setAttribute(shared, "unix:gid", group);
        Files.setAttribute(shared, "unix:mode", 02770);

        try (FolderStore owners = new FolderStore(StoreAddress.parse("file://" + shared, null))) {
            FileSystemUser.asOwnerOf(home, owners::mark);
            owners.create("a/b/key", new byte[1]);
        }

        assertThat((int) Files.getAttribute(shared.resolve(FolderStore.MARK), "unix:mode") & 07777)
                .isEqualTo(02770);
        assertThat(Files.getAttribute(shared.resolve("a/b/key"), "unix:gid")).isEqualTo(group);
    }

    static final class ReachedByAll implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test) throws IOException {
            return Files.createTempDirectory(Path.of("/tmp"), "cutline-shared");
        }
    }

    @Test
    void thePackagedUnitLetsAnAgentShareItsFolders() throws IOException {
        assertThat(Files.readAllLines(Path.of("packaging/cutline-agent.service")))
                .contains("[Service]")
                .noneMatch(line -> line.matches("(RestrictSUIDSGID|DynamicUser)=.*"));
    }

    @Test
    void anEarlierStateIsRefusedByName() {
        assertThatThrownBy(() -> Stores.open(address.withAsOf(Instant.EPOCH)))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("file://");
    }

    @Test
    void anNfsMountMustNotCacheFolders() {
        List<String> table = List.of(
                "/dev/sda1 / ext4 rw 0 0",
                "127.0.0.1:/a /mnt/my\\040nfs nfs4 rw,vers=4.2,hard 0 0",
                "/dev/sdb1 /mnt/my\\040nfs/local xfs rw 0 0",
                "127.0.0.1:/b /mnt/fresh nfs rw,acregmin=0,acregmax=0,acdirmin=0,acdirmax=0,lookupcache=none 0 0");

        assertThat(NfsMount.thatCaches(Path.of("/mnt/my nfs/prod"), table)).contains(Path.of("/mnt/my nfs"));
        assertThat(List.of("/mnt/my nfs/local/prod", "/mnt/fresh/prod", "/srv"))
                .allMatch(path -> NfsMount.thatCaches(Path.of(path), table).isEmpty());
    }

    private int mode(String name) throws IOException {
        return (int) Files.getAttribute(folder.resolve(name), "unix:mode") & 07777;
    }
}
