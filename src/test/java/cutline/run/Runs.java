package cutline.run;

import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.run.Version.Kind;
import cutline.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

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

    /** For a test that folds, and so needs the key that a document's {@code _id} gives. */
    public static Key documentKey(int collection, int id) {
        return Key.of(collection(collection), SortKey.of(new BsonInt32(id)));
    }

    /** The least document that {@link #documentKey} can name. */
    public static byte[] document(int id) {
        return RawDocument.of(new BsonDocument("_id", new BsonInt32(id))).copy();
    }

    public static Version version(Key key, long time, Kind kind, byte[] body) {
        return new Version(key, new ClusterTime(time), 0, kind, body);
    }

    public static RunRef put(ObjectStore store, String object, List<Version> versions) {
        RunBytes run = RunWriter.write(versions.stream().sorted().toList());
        store.putIfAbsent(object, run.bytes());
        return run.storedAs().apply(object);
    }

    /** A copy that is cut, lengthened or changed in a few bytes, often near its end. */
    public static byte[] damage(byte[] sound, Random random) {
        byte[] bytes = sound.clone();
        while (Arrays.equals(bytes, sound)) {
            int at = random.nextInt(8) == 0 ? sound.length - 1 - random.nextInt(16) : random.nextInt(sound.length);
            switch (random.nextInt(5)) {
                case 0 -> bytes = Arrays.copyOf(sound, at);
                case 1 -> bytes = Arrays.copyOf(sound, sound.length + random.nextInt(9));
                case 2 -> Arrays.fill(bytes, at, Math.min(sound.length, at + random.nextInt(12)), (byte) -1);
                case 3 -> bytes[at] = (byte) random.nextInt();
                default -> bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            }
        }
        return bytes;
    }

    /** Versions hold arrays, so tests compare these instead. */
    static List<String> describe(List<Version> versions) {
        return versions.stream()
                .map(version -> version.key() + " " + version.time() + " " + version.ordinal() + " " + version.kind()
                        + " " + version.body().length + " " + Arrays.hashCode(version.body()))
                .toList();
    }
}
