package cutline.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import cutline.base.Refused;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard is written as its name and then its zones, with colons. A source holds data of each of its zones. */
class PlacerTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            names are kept, and unused shards are filled first | a b c                     | b c z                     | z b c
            fewer shards share the load evenly                 | a b c d                   | x y                       | x y x y
            a draining shard gets nothing                      | a b                       | a                         | a a
            a replaced shard's data follows its zone           | eu1:EU us1:US             | apac1:APAC eu2:EU us1:US  | eu2 us1
            zones count for more than the alphabet             | a:US b:EU                 | x:EU y:US                 | y x
            a zone's shards are shared before another is taken | a:EU b:EU                 | x:EU y                    | x x
            a shard that changed zone loses the data           | a:EU b:US                 | a:US b:EU                 | b a
            a shard that only left its zone takes it back      | a:EU b:US                 | a b:US c                  | a b
            a new cluster keeps zones apart                    | a:EU b:EU c:US d:US       | w x y z                   | w y x z
            even a smaller one                                 | a:EU b:EU c:US d:US       | x y                       | x x y y
            one with no zones takes everything                 | a:EU b:US                 | x                         | x x
            """)
    void places(String rule, String sources, String targets, String expected) {
        Placement placement = place(sources, targets);

        assertThat(placement.moves().stream().map(Placement.Move::target).collect(Collectors.joining(" ")))
                .isEqualTo(expected);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            one without a namesake joins the emptiest | 20 1 20     | a b | false | a b b
            the largest chooses first                 | 1 1 1 3     | x y | true  | y y y x
            a cluster's own shards keep their names   | 10 10 20    | a b | false | a b a
            another's lose them for a better spread   | 10 10 20    | a b | true  | b b a
            but not for a slightly better one         | 100 100 105 | a b | true  | a b a
            """)
    void placesByBytes(String rule, String gigabytes, String targets, boolean anotherCluster, String expected) {
        Map<String, Long> bytes = new TreeMap<>();
        Splitter.on(' ')
                .split(gigabytes)
                .forEach(size -> bytes.put(Character.toString('a' + bytes.size()), Long.parseLong(size) << 30));
        Map<String, Set<String>> usable =
                shards(targets).stream().collect(Collectors.toMap(ShardZones::name, ShardZones::member));

        Placement placement =
                Placer.place(shards(String.join(" ", bytes.keySet())), List.of(), usable, () -> bytes, anotherCluster);

        assertThat(placement.moves().stream().map(Placement.Move::target).collect(Collectors.joining(" ")))
                .isEqualTo(expected);
    }

    @Test
    void aZonesDataNeverGoesToAnotherZonesShard() {
        assertThatThrownBy(() -> place("eu1:EU us1:US", "apac1:APAC us1:US"))
                .isInstanceOf(Refused.class)
                .hasMessageContainingAll("eu1", "EU", "addShardToZone");
        assertThatThrownBy(() -> place("a:EU b:US c:APAC", "x y:APAC")).isInstanceOf(Refused.class);
    }

    @Test
    void whatTheBalancerHadNotYetMovedStaysWhereItWas() {
        ShardZones source = new ShardZones("a", Set.of("US"), Set.of("US", "EU"));

        assertThat(Placer.place(
                                List.of(source),
                                List.of(),
                                Map.of("a", Set.of("US"), "b", Set.of("EU")),
                                Map::of,
                                false)
                        .targetOf("a"))
                .isEqualTo("a");
    }

    private static Placement place(String sources, String targets) {
        Map<String, Set<String>> usable =
                shards(targets).stream().collect(Collectors.toMap(ShardZones::name, ShardZones::member));
        return Placer.place(shards(sources), List.copyOf(usable.keySet()), usable, Map::of, false);
    }

    private static List<ShardZones> shards(String written) {
        return Splitter.on(' ')
                .splitToStream(written)
                .map(Splitter.on(':')::splitToList)
                .map(parts -> {
                    Set<String> zones = Set.copyOf(parts.subList(1, parts.size()));
                    return new ShardZones(parts.getFirst(), zones, zones);
                })
                .toList();
    }
}
