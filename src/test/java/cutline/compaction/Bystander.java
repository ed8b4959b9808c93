package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.past.GroupAt;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/** A second collection beside a {@link ModelGroup}'s, which no restore touches. Its documents do not compress. */
final class Bystander {
    private static final int NUMBER = 1000;
    static final CatalogEntry ENTRY =
            new CatalogEntry("db", "bystander", Runs.collection(NUMBER), new BsonDocument(), List.of());

    private final Random random = new Random(3);
    private final int ids;
    private final int bytesEach;
    private final Map<Key, byte[]> documents = new TreeMap<>();
    private final NavigableMap<ClusterTime, List<byte[]>> states = new TreeMap<>();

    Bystander(int ids, int bytesEach) {
        this.ids = ids;
        this.bytesEach = bytesEach;
        for (int id = 0; id < ids; id++) {
            documents.put(Runs.documentKey(NUMBER, id), document(id));
        }
        states.put(ClusterTime.MIN, List.copyOf(documents.values()));
    }

    Version[] images(ClusterTime time) {
        return Stream.concat(
                        Stream.of(new Version(ENTRY.key(), time, 0, Kind.IMAGE, ENTRY.toBytes())),
                        documents.entrySet().stream()
                                .map(each -> new Version(each.getKey(), time, 0, Kind.IMAGE, each.getValue())))
                .toArray(Version[]::new);
    }

    /** Replaces, deletes and inserts documents all over it. */
    void change(ModelGroup group) {
        ClusterTime time = group.now().next();
        List<Version> changes = new ArrayList<>();
        for (int id = random.nextInt(10); id < ids; id += 10) {
            Key key = Runs.documentKey(NUMBER, id);
            if (documents.containsKey(key) && random.nextBoolean()) {
                documents.remove(key);
                changes.add(new Version(key, time, changes.size(), Kind.DELETE, new byte[0]));
            } else {
                Kind kind = documents.put(key, document(id)) == null ? Kind.INSERT : Kind.REPLACE;
                changes.add(new Version(key, time, changes.size(), kind, documents.get(key)));
            }
        }
        states.put(time, List.copyOf(documents.values()));
        group.log(changes.toArray(Version[]::new));
    }

    void assertExact(GroupAt stored) {
        assertThat(stored.documents(KeyRange.of(ENTRY.uuid()))
                        .map(Folded::bytes)
                        .toList())
                .containsExactlyElementsOf(states.floorEntry(stored.time()).getValue());
    }

    private byte[] document(int id) {
        byte[] payload = new byte[bytesEach];
        random.nextBytes(payload);
        return RawDocument.of(new BsonDocument("_id", new BsonInt32(id)).append("payload", new BsonBinary(payload)))
                .copy();
    }
}
