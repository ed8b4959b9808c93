package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import cutline.kit.Lab;
import cutline.lab.judge.Contents;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.Document;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Draws two catalogs, and restores from one to the other by each route and scope. Every restore must be exact or cleanly
 * refused, do what its plan said, and change nothing outside its scope.
 *
 * <p>{@code CUTLINE_SEEDS=FIRST-LAST} chooses the soak's seeds. A seed's remainder by 4 chooses its cluster.
 */
final class TwoCatalogsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final List<String> DATABASES = List.of("one", "two");
    private static final String COPY = "copy";
    private static final String BUCKETS = "system.buckets.";

    private final List<Object> story = new ArrayList<>();
    private Sandbox sandbox;
    private Restoring cluster;
    private Random random;

    /** {@code as} is a new name for the one entry of {@code only}. */
    private record Part(List<String> only, @Nullable String as) {
        boolean covers(String namespace) {
            return only.isEmpty()
                    || (as == null ? only : List.of(as)).stream().anyMatch(entry -> isIn(entry, namespace));
        }

        String[] options() {
            return Stream.concat(
                            only.stream().map("--only="::concat),
                            Stream.ofNullable(as).map("--as="::concat))
                    .toArray(String[]::new);
        }

        /** What {@code live} should be once this part of {@code source} is back. */
        Snapshot restored(Snapshot live, Snapshot source) {
            Map<String, Contents> all =
                    new HashMap<>(live.only(name -> !covers(name)).namespaces());
            source.namespaces().forEach((name, contents) -> {
                if (as == null ? covers(name) : isIn(only.getFirst(), name)) {
                    all.put(
                            as == null
                                    ? name
                                    : as + name.substring(only.getFirst().length()),
                            contents);
                }
            });
            return new Snapshot(live.time(), all);
        }
    }

    static LongStream soakSeeds() {
        List<String> range = Splitter.on('-').splitToList(System.getenv().getOrDefault("CUTLINE_SEEDS", "100-139"));
        return LongStream.rangeClosed(Long.parseLong(range.getFirst()), Long.parseLong(range.getLast()));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 4})
    void someSeeds(long seed) {
        restoreBetweenTwoCatalogs(seed);
    }

    @Tag("soak")
    @ParameterizedTest
    @MethodSource("soakSeeds")
    void manySeeds(long seed) {
        restoreBetweenTwoCatalogs(seed);
    }

    private void restoreBetweenTwoCatalogs(long seed) {
        ClusterSpec spec = switch ((int) (seed % 4)) {
            case 0 -> ClusterSpec.sharded(2);
            case 1 -> ClusterSpec.replicaSet();
            case 2 -> ClusterSpec.sharded(2).version("7.0.34");
            default -> ClusterSpec.sharded(2).version("8.3.7");
        };
        sandbox = Rewinding.backedUp(LAB.sandbox(spec.members(1)));
        cluster = new Restoring(sandbox);
        random = new Random(Hashing.murmur3_128().hashLong(seed).asLong());
        try {
            drawAndRestore();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(
                    "seed " + seed + ": " + e.getMessage() + "\nafter\n"
                            + story.stream().map(Object::toString).collect(Collectors.joining("\n")),
                    e);
        }
    }

    private void drawAndRestore() {
        List<String> shards = sandbox.cluster().routers().isEmpty()
                ? List.of()
                : sandbox.cluster().shards().stream().map(ReplicaSet::name).toList();
        shards.forEach(shard ->
                Menagerie.run(cluster.client(), "admin", "{addShardToZone: '%s', zone: 'anywhere'}".formatted(shard)));
        List<DrawnCatalog> catalogs = DATABASES.stream()
                .map(db -> new DrawnCatalog(cluster.client(), random, db, shards))
                .toList();
        story.addAll(catalogs);
        catalogs.forEach(DrawnCatalog::draw);
        Snapshot first = cluster.remember();
        catalogs.forEach(DrawnCatalog::change);
        Snapshot second = cluster.remember();

        // A load gives new UUIDs, after which there is nothing left to rewind. So the rewinds come first.
        for (String method : List.of("rewind", "load")) {
            Snapshot to = method.equals("rewind") ? first : second;
            restore(to, method, new Part(someNames(to, 1), null));
            restore(to, method, new Part(someNames(to, 3), null));
            restore(to, method, new Part(List.of(DATABASES.get(random.nextInt(2))), null));
            restore(to, method, new Part(List.of(), null));
        }
        restore(first, "auto", new Part(List.of(DATABASES.getFirst()), COPY));
    }

    /** Mostly of those that {@code source} has. */
    private List<String> someNames(Snapshot source, int count) {
        List<String> names = DATABASES.stream()
                .flatMap(db -> DrawnCatalog.NAMES.stream().map(name -> db + "." + name))
                .filter(name ->
                        source.namespaces().containsKey(name) || (!name.matches(".*[ *]") && random.nextInt(8) == 0))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(names, random);
        return names.subList(0, count);
    }

    private void restore(Snapshot to, String method, Part part) {
        story.add("restore by " + method + ": " + part);
        Snapshot before = cluster.remember();
        Map<String, BsonValue> identities = identitiesOutside(part);
        String[] options = ObjectArrays.concat(part.options(), "--method=" + method);

        Cli.Result plan = Attempts.restore(sandbox, to, ObjectArrays.concat(options, "--dry-run"));
        Cli.Result result = Attempts.restore(sandbox, to, options);

        assertThat(plan.status()).as("%s\n%s", plan, result).isEqualTo(result.status());
        assertThat(identitiesOutside(part)).isEqualTo(identities);
        if (result.status() != 0) {
            story.add(result.out());
            Attempts.assertRefused(result, "");
            assertThat(part.only()).as(result.toString()).isNotEmpty().allMatch(entry -> entry.contains("."));
            assertThat(result.out()).containsAnyOf("did not exist", "view");
            cluster.assertHolds(before);
            return;
        }
        if (part.as() != null) {
            sandbox.cli().run("resume-ttl").succeeded(); // A copy keeps its documents until then.
        }
        Snapshot expected = part.restored(before, to);
        cluster.assertHolds(expected);
        assertEveryViewReads();
        assertPlanWasTrue(plan.json(), part, before, expected);
        if (part.as() == null && random.nextInt(4) == 0) {
            story.add("undone");
            Attempts.undo(sandbox, result.json(), part.options());
            cluster.assertHolds(before);
        }
    }

    private static void assertPlanWasTrue(Document plan, Part part, Snapshot before, Snapshot after) {
        List<Document> lines = plan.getList("collections", Document.class);
        Set<String> changed = Sets.union(
                        before.namespaces().keySet(), after.namespaces().keySet())
                .stream()
                .filter(name -> !before.only(name::equals)
                        .differencesTo(after.only(name::equals))
                        .isEmpty())
                .map(TwoCatalogsIT::visible)
                .collect(Collectors.toSet());
        assertThat(lines)
                .as(plan.toJson())
                .map(line -> line.getString("name"))
                .containsAll(changed)
                .allMatch(part::covers);

        // A collection that is renamed back loses its name too.
        Set<String> gone = new TreeSet<>(
                Sets.difference(before.namespaces().keySet(), after.namespaces().keySet()));
        gone.removeIf(name ->
                name.contains(BUCKETS) || after.namespaces().containsKey(name.replaceFirst("\\.", "." + BUCKETS)));
        assertThat(lines)
                .as(plan.toJson())
                .filteredOn(line -> List.of("drop", "rename").contains(line.getString("action")))
                .map(line -> line.getString("name"))
                .containsAll(gone)
                .isSubsetOf(changed);
    }

    /** The server lists a view that is in a cycle, or among other collations, and fails only when it is read. */
    private void assertEveryViewReads() {
        listed().forEach((name, entry) -> {
            if (entry.getString("type").getValue().equals("view")) {
                int dot = name.indexOf('.');
                Menagerie.collection(cluster.client(), name.substring(0, dot), name.substring(dot + 1))
                        .find()
                        .first();
            }
        });
    }

    private Map<String, BsonValue> identitiesOutside(Part part) {
        Map<String, BsonValue> identities = new HashMap<>(listed());
        identities.keySet().removeIf(name -> part.covers(name) || name.endsWith(".system.views"));
        return identities;
    }

    private Map<String, BsonDocument> listed() {
        Map<String, BsonDocument> entries = new HashMap<>();
        for (String db : Iterables.concat(DATABASES, List.of(COPY))) {
            cluster.client()
                    .getDatabase(db)
                    .listCollections(BsonDocument.class)
                    .forEach(entry ->
                            entries.put(db + "." + entry.getString("name").getValue(), entry));
        }
        return entries;
    }

    private static boolean isIn(String entry, String namespace) {
        return entry.contains(".") ? visible(namespace).equals(entry) : namespace.startsWith(entry + ".");
    }

    private static String visible(String namespace) {
        return namespace.replace(BUCKETS, "");
    }
}
