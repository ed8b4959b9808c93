package cutline.store;

import com.google.common.io.Resources;
import cutline.lab.judge.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * A store that an earlier release wrote, in a folder: its objects in {@code store.zip}, what the cluster held at some
 * times in {@code NAME.snapshot}, and {@code key.json} if it is encrypted. Never change one that is committed.
 */
public record Fixture(Path folder) {
    public static Fixture named(String name) {
        return new Fixture(
                Path.of(URI.create(Resources.getResource("stores/" + name).toString())));
    }

    public Path keyFile() {
        return folder.resolve("key.json");
    }

    /** A copy in memory, as the store's server holds it. */
    public MemoryStore objects() {
        MemoryStore store = new MemoryStore();
        unzip(folder.resolve("store.zip")).forEach(store::putIfAbsent);
        return store;
    }

    public ObjectStore open() {
        return open(objects());
    }

    /** Decrypts {@code objects}, if this fixture has a key. */
    public ObjectStore open(ObjectStore objects) {
        return new MarkedStore(objects, Files.exists(keyFile()) ? new KeyFile(keyFile()) : null);
    }

    /** Lays the objects out for {@code cutline store serve}. */
    public void copyTo(Path prefixFolder) throws IOException {
        for (Map.Entry<String, byte[]> object :
                unzip(folder.resolve("store.zip")).entrySet()) {
            Path file = prefixFolder.resolve(object.getKey());
            Files.createDirectories(file.getParent());
            Files.write(file, object.getValue());
        }
    }

    public void copyFrom(Path prefixFolder) throws IOException {
        try (Stream<Path> tree = Files.walk(prefixFolder);
                ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(folder.resolve("store.zip")))) {
            for (Path file : tree.filter(Files::isRegularFile).sorted().toList()) {
                zip.putNextEntry(new ZipEntry(prefixFolder.relativize(file).toString()));
                Files.copy(file, zip);
            }
        }
    }

    public Snapshot snapshot(String name) throws IOException {
        return Snapshot.load(folder.resolve(name + ".snapshot"));
    }

    public List<Snapshot> snapshots() throws IOException {
        Map<Path, Snapshot> snapshots = new TreeMap<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(".snapshot")).toList()) {
                snapshots.put(file, Snapshot.load(file));
            }
        }
        return List.copyOf(snapshots.values());
    }

    public static Map<String, byte[]> unzip(Path file) {
        Map<String, byte[]> objects = new TreeMap<>();
        try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(file))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (!entry.isDirectory()) {
                    objects.put(entry.getName(), zip.readAllBytes());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return objects;
    }
}
