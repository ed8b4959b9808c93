package cutline.restore.files;

import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.control.AgentInfo;
import cutline.control.AgentInfo.FileAccess;
import cutline.control.LiveAgents;
import cutline.filebuild.CollectionRequest;
import cutline.filebuild.DiskNeed;
import cutline.index.Writable;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.past.ClusterAt;
import java.util.List;
import java.util.stream.Stream;

/** Refuses a restore by files that would stop a member without the operator's permission, fill its disk, or not suit its version. */
public final class FilesReadiness {
    private FilesReadiness() {}

    /** What the agents' heartbeats show. {@code shards} are those that would be restored to. */
    public static void requireOfAgents(LiveAgents agents, List<String> shards) {
        List<AgentInfo> unable = shards.stream()
                .flatMap(shard -> onShard(agents, shard).all().stream())
                .filter(agent -> agent.whyNoFiles().isPresent())
                .toList();
        if (!unable.isEmpty()) {
            throw cannot(unable.getFirst().host() + ": "
                    + unable.getFirst().whyNoFiles().orElseThrow()
                    + (unable.size() == 1 ? "" : "; see also " + Units.some(hosts(unable.subList(1, unable.size())))));
        }
    }

    /**
     * Arming stops a member that lacks the files, so each that is running needs an agent that has allowed it, even one
     * that has died since.
     */
    static void requireOfMembers(List<StagedGroup.DataMember> members, List<AgentInfo> everSeen) {
        List<String> allowed = hosts(
                everSeen.stream().filter(agent -> agent.whyNoFiles().isEmpty()).toList());
        List<String> others = members.stream()
                .filter(StagedGroup.DataMember::up)
                .map(StagedGroup.DataMember::host)
                .filter(host -> !allowed.contains(host))
                .toList();
        if (!others.isEmpty()) {
            throw cannot("no agent may restart " + Units.some(others)
                    + "; start one beside each member, with --supervised or --start-command");
        }
    }

    /** Refuses a release of MongoDB whose files are not known. */
    public static void requireKnownVersion(Endpoint server) {
        String version = Fields.text(server.run(Server.ADMIN, Server.command("buildInfo")), "version");
        Writable.whyNotServer(version).ifPresent(why -> {
            throw cannot(why);
        });
    }

    /** Refuses what an operator may choose by name, but a default must not: a member that may be left behind, or whose restart would delete documents. */
    public static void requireHarmless(LiveAgents agents, List<String> members) {
        for (AgentInfo agent : agents.all()) {
            String setting = agent.abilities().memberSetting();
            if (setting != null && holdsData(agent)) {
                throw new Refused("--method files would be faster, but see " + agent.host() + ": " + setting);
            }
            if (holdsData(agent) && !List.of("PRIMARY", "SECONDARY").contains(agent.memberState())) {
                throw new Refused("--method files would be faster, but " + agent.host() + " is " + agent.memberState());
            }
            if (agent.fileAccess().filter(FileAccess::restartResumesExpiry).isPresent()) {
                throw new Refused("--method files would be faster, but a restart of " + agent.host()
                        + " would start its TTL monitor, which has been stopped");
            }
        }
        List<String> hasAgent = hosts(agents.all());
        // A router and a connection string name no hidden member, so only its peers' agents know of it.
        Stream<String> configured = agents.all().stream()
                .flatMap(agent -> Stream.ofNullable(agent.abilities().dataMembers()))
                .flatMap(List::stream);
        List<String> absent = Stream.concat(members.stream(), configured)
                .distinct()
                .filter(member -> !hasAgent.contains(member))
                .toList();
        if (!absent.isEmpty()) {
            throw new Refused("--method files would be faster, but no agent is running beside " + Units.some(absent));
        }
    }

    /** Those whose members hold the data of {@code shard}. */
    public static LiveAgents onShard(LiveAgents agents, String shard) {
        return new LiveAgents(agents.all().stream()
                .filter(agent -> agent.group().shard().equals(shard) && holdsData(agent))
                .toList());
    }

    private static boolean holdsData(AgentInfo agent) {
        return !agent.memberState().equals("ARBITER");
    }

    /** {@code agents} are those of the group that would build {@code requests}. Returns the bytes that each needs. */
    public static long requireDisk(LiveAgents agents, ClusterAt past, List<CollectionRequest> requests) {
        long needed = DiskNeed.estimate(past, requests, leastFree(agents));
        for (AgentInfo agent : agents.all()) {
            long free = freeBytes(agent);
            if (free < needed) {
                throw cannot("it needs about " + Units.bytes(needed) + " beside the data of " + agent.host()
                        + ", which has " + Units.bytes(free) + " free");
            }
        }
        return needed;
    }

    public static long leastFree(LiveAgents agents) {
        return agents.all().stream().mapToLong(FilesReadiness::freeBytes).min().orElse(Long.MAX_VALUE);
    }

    public static Refused cannot(String reason) {
        return new Refused("a restore by files is not possible: " + reason);
    }

    private static long freeBytes(AgentInfo agent) {
        return agent.fileAccess().map(FileAccess::freeBytes).orElse(Long.MAX_VALUE);
    }

    private static List<String> hosts(List<AgentInfo> agents) {
        return agents.stream().map(AgentInfo::host).toList();
    }
}
