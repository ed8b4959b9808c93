package cutline.restore.files;

import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.AgentInfo;
import cutline.control.ConfiguredMember;
import cutline.control.LiveAgents;
import cutline.control.Row;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a restore by files would do about the members that are missing or unfit. It goes by heartbeats, as an operator's login
 * may not ask the shards. Each group's holder judges again by the real configuration.
 *
 * @param loaded why each shard that takes no files does not
 * @param absent why each member that another shard goes on without is missing
 */
public record ShardRoutes(SortedMap<String, String> loaded, SortedMap<String, String> absent) {
    /** Supported by an agent whose heartbeat has its group's configuration, and that loads a shard when the request says so. */
    public static final String FEATURE = "restore/files/by-shard";

    public static final ShardRoutes ALL_BY_FILES = new ShardRoutes(new TreeMap<>(), new TreeMap<>());

    /** For {@code --method files}, which has refused a running member that may not be restarted. */
    public static ShardRoutes named(List<Row<AgentInfo>> heartbeats, Collection<String> shards) {
        return of(heartbeats, shards, false);
    }

    /** For {@code auto}. It refuses if no shard would take files, or if an older agent could misjudge a group. */
    public static ShardRoutes byDefault(List<Row<AgentInfo>> heartbeats, Collection<String> shards) {
        ShardRoutes routes = of(heartbeats, shards, true);
        boolean upgraded = LiveAgents.among(heartbeats).all().stream().allMatch(agent -> agent.supports(FEATURE));
        boolean noneLeft = !shards.isEmpty() && routes.loaded.keySet().containsAll(shards);
        Optional<String> obstacle = Stream.concat(routes.loaded.values().stream(), routes.absentMembers().stream())
                .findFirst()
                .filter(_ -> noneLeft || !upgraded);
        if (obstacle.isPresent()) {
            throw new Refused("--method files would be faster, but " + obstacle.get()
                    + (noneLeft ? "" : ", and not every agent is upgraded"));
        }
        return routes;
    }

    public List<String> loadedShards() {
        return loaded.entrySet().stream()
                .map(shard -> shard.getKey() + " (" + shard.getValue() + ")")
                .toList();
    }

    public List<String> absentMembers() {
        return absent.entrySet().stream()
                .map(member -> member.getKey() + " " + member.getValue())
                .toList();
    }

    /** Clauses to follow the reason for the route. Empty if every member takes part. */
    public String describe() {
        return (loaded.isEmpty() ? "" : "; it loads " + Units.some(loadedShards()))
                + (absent.isEmpty() ? "" : "; it goes on though " + Units.some(absentMembers()));
    }

    private static ShardRoutes of(List<Row<AgentInfo>> heartbeats, Collection<String> shards, boolean byDefault) {
        SortedMap<String, String> loaded = new TreeMap<>();
        SortedMap<String, String> absent = new TreeMap<>();
        LiveAgents running = LiveAgents.among(heartbeats);
        for (String shard : shards) {
            List<AgentInfo> agents = FilesReadiness.onShard(running, shard).all();
            if (agents.isEmpty()) {
                continue; // No route can restore it, and the command says so.
            }
            GroupReadiness group = new GroupReadiness(configured(agents), heartbeats);
            Optional<String> whyLoaded =
                    byDefault ? olderAgentsSetting(agents).or(group::whyLoadedByDefault) : group.whyNotAllowed();
            whyLoaded.ifPresentOrElse(why -> loaded.put(shard, why), () -> absent.putAll(group.absent()));
        }
        return new ShardRoutes(loaded, absent);
    }

    /** By the agents whose members answer, the primary's first. An older agent gives only the names. */
    private static List<ConfiguredMember> configured(List<AgentInfo> agents) {
        List<AgentInfo> primaryFirst = new ArrayList<>(agents);
        primaryFirst.sort(Comparator.comparing(agent -> !agent.memberState().equals("PRIMARY")));
        return primaryFirst.stream()
                .map(AgentInfo::configured)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(() -> agents.stream()
                        .flatMap(agent -> Stream.concat(
                                Stream.of(agent.host()),
                                Stream.ofNullable(agent.abilities().dataMembers())
                                        .flatMap(List::stream)))
                        .distinct()
                        .map(host -> new ConfiguredMember(host, true, null))
                        .toList());
    }

    private static Optional<String> olderAgentsSetting(List<AgentInfo> agents) {
        return agents.stream()
                .filter(agent -> agent.configured() == null && agent.abilities().memberSetting() != null)
                .findFirst()
                .map(agent -> "see " + agent.host() + ": " + agent.abilities().memberSetting());
    }
}
