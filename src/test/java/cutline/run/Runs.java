package cutline.run;

import cutline.base.ClusterTime;
import cutline.run.Version.Kind;
import cutline.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Makes versions and stored runs for tests. */
public final class Runs {
    private Runs() {}

    public static UUID collection(int number) {
        return new UUID(number + 1L, 7);
    }

    public static Key key(int collection, int id) {
        return Key.of(
                collection(collection),
                ByteBuffer.allocate(Integer.BYTES).putInt(id).array());
    }

    public static Version version(Key key, long time, Kind kind, byte[] body) {
        return new Version(key, new ClusterTime(time), 0, kind, body);
    }

    public static RunRef put(ObjectStore store, String object, List<Version> versions) {
        RunBytes run = RunWriter.write(versions.stream().sorted().toList());
        store.putIfAbsent(object, run.bytes());
        return run.storedAs().apply(object);
    }

    /** Versions hold arrays, so tests compare these instead. */
    static List<String> describe(List<Version> versions) {
        return versions.stream()
                .map(version -> version.key() + " " + version.time() + " " + version.ordinal() + " " + version.kind()
                        + " " + version.body().length + " " + Arrays.hashCode(version.body()))
                .toList();
    }
}
