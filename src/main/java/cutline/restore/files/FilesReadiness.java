package cutline.restore.files;

import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.index.Writable;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import java.util.List;

/** Refuses a restore by files that would stop a member without the operator's permission, or not suit its version. */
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

    /** For {@code --method files}, before the build. {@code hosts} are running, and no agent has allowed their restart. */
    static void requireNoneOf(List<String> hosts) {
        if (!hosts.isEmpty()) {
            throw cannot("no agent may restart " + Units.some(hosts)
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

    /** Those whose members hold the data of {@code shard}. */
    public static LiveAgents onShard(LiveAgents agents, String shard) {
        return new LiveAgents(agents.all().stream()
                .filter(agent -> agent.group().shard().equals(shard) && holdsData(agent))
                .toList());
    }

    private static boolean holdsData(AgentInfo agent) {
        return !agent.memberState().equals("ARBITER");
    }

    public static Refused cannot(String reason) {
        return new Refused("a restore by files is not possible: " + reason);
    }

    private static List<String> hosts(List<AgentInfo> agents) {
        return agents.stream().map(AgentInfo::host).toList();
    }
}
