package cutline.lab.judge;

import com.google.common.collect.Maps;
import com.mongodb.MongoClientSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.bson.BsonTimestamp;
import org.bson.RawBsonDocument;
import org.bson.codecs.Codec;

/** What a client would have read at one cluster time, by namespace. */
public record Snapshot(BsonTimestamp time, Map<String, Contents> namespaces) {
    static final String SHARD_KEY = "shard key";
    static final String ZONES = "zones";
    static final String MIGRATIONS = "migrations";
    /** It forbids nothing and {@code shardCollection} clears it, so it may be lost. It may not be gained. */
    static final String IDLE_BAN = "migrations while unsharded";

    static final String BALANCING = "balancing";
    static final String INDEX = "index ";
    static final String DISPUTED = "not the same on all shards";
    static final String PARTIAL = DISPUTED + ", as some lack it";

    private static final Set<String> SHARDING = Set.of(SHARD_KEY, ZONES, MIGRATIONS, IDLE_BAN, BALANCING);

    /** One sentence for each way in which {@code actual} differs from this. Empty means equal. */
    public List<String> differencesTo(Snapshot actual) {
        return Differences.between(this, actual);
    }

    public Snapshot only(Predicate<String> namespace) {
        return new Snapshot(time, Map.copyOf(Maps.filterKeys(namespaces, namespace::test)));
    }

    /** This, with {@code source}'s {@code from} under the name {@code to}: what a partial restore should give. */
    public Snapshot with(String to, Snapshot source, String from) {
        Map<String, Contents> changed = new HashMap<>(namespaces);
        changed.compute(to, (_, _) -> source.namespaces.get(from));
        return new Snapshot(time, changed);
    }

    /** For comparing a sharded cluster with a plain replica set. */
    public Snapshot withoutShardKeys() {
        return keeping(fact -> !SHARDING.contains(fact.getKey()));
    }

    /** What a restore onto one shard should give: it leaves out an index that some of the owning shards lacked. */
    public Snapshot withoutPartialIndexes() {
        return keeping(
                fact -> !(fact.getKey().startsWith(INDEX) && fact.getValue().equals(PARTIAL)));
    }

    /** For comparing servers that were built with different collation libraries. */
    public Snapshot withoutCollationVersions() {
        return withFacts(
                facts -> Maps.transformValues(facts, fact -> fact.replaceAll(", \"version\": \"[0-9.]+\"", "")));
    }

    private Snapshot keeping(Predicate<Map.Entry<String, String>> fact) {
        return withFacts(facts -> Maps.filterEntries(facts, fact::test));
    }

    public Snapshot withFacts(UnaryOperator<Map<String, String>> change) {
        return new Snapshot(
                time,
                Map.copyOf(Maps.transformValues(
                        namespaces,
                        contents -> new Contents(
                                change.apply(contents.facts()),
                                contents.count(),
                                contents.bytes(),
                                contents.digest(),
                                contents.order(),
                                contents.witnesses()))));
    }

    public long documents() {
        return namespaces.values().stream().mapToLong(Contents::count).sum();
    }

    public long bytes() {
        return namespaces.values().stream().mapToLong(Contents::bytes).sum();
    }

    public void save(Path file) throws IOException {
        Files.write(file, Digester.bytesOf(new RawBsonDocument(this, codec())));
    }

    public static Snapshot load(Path file) throws IOException {
        return new RawBsonDocument(Files.readAllBytes(file)).decode(codec());
    }

    private static Codec<Snapshot> codec() {
        return MongoClientSettings.getDefaultCodecRegistry().get(Snapshot.class);
    }

    @Override
    public String toString() {
        return "%,d documents (%,d bytes) in %d collections and views at %d,%s"
                .formatted(
                        documents(),
                        bytes(),
                        namespaces.size(),
                        time.getTime(),
                        Integer.toUnsignedString(time.getInc()));
    }
}
