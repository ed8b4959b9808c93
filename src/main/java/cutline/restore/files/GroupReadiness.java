package cutline.restore.files;

import cutline.base.Units;
import cutline.control.AgentInfo;
import cutline.control.AgentInfo.FileAccess;
import cutline.control.ConfiguredMember;
import cutline.control.LiveAgents;
import cutline.control.Row;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Whether one group may take files, by its configuration and its agents' heartbeats. A group that may not is loaded. */
final class GroupReadiness {
    private final List<ConfiguredMember> members;
    private final List<Row<AgentInfo>> heartbeats;
    private final Map<String, AgentInfo> everSeen = new HashMap<>();
    private final Map<String, AgentInfo> running = new HashMap<>();

    /** {@code heartbeats} may be of any age, and of other groups too. */
    GroupReadiness(List<ConfiguredMember> members, List<Row<AgentInfo>> heartbeats) {
        this.members = members;
        this.heartbeats = heartbeats;
        heartbeats.forEach(row -> everSeen.put(row.value().host(), row.value()));
        LiveAgents.among(heartbeats).all().forEach(agent -> running.put(agent.host(), agent));
    }

    /**
     * The arm stops a member that lacks the files, now or when it returns. So each needs an agent that has allowed that, even
     * one that has died since.
     */
    List<String> notAllowed() {
        return members.stream()
                .map(ConfiguredMember::host)
                .filter(host -> !everSeen.containsKey(host)
                        || everSeen.get(host).whyNoFiles().isPresent())
                .toList();
    }

    Optional<String> whyNotAllowed() {
        List<String> hosts = notAllowed();
        if (hosts.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of("no agent may restart " + Units.some(hosts)
                + Optional.ofNullable(everSeen.get(hosts.getFirst()))
                        .flatMap(AgentInfo::whyNoFiles)
                        .map(why -> " (" + why + ")")
                        .orElse(""));
    }

    GroupReadiness without(Set<String> hosts) {
        return new GroupReadiness(
                members.stream()
                        .filter(member -> !hosts.contains(member.host()))
                        .toList(),
                heartbeats);
    }

    /** @param byDefault whether {@code auto} chose the method */
    Optional<String> whyNotArm(boolean byDefault) {
        return whyOnlyByName().filter(_ -> byDefault).or(this::whyNotAllowed);
    }

    /** What an operator may accept by naming the method, but a default must not: such a member may lose its copy. */
    private Optional<String> whyOnlyByName() {
        return members.stream()
                .filter(member -> member.unlikeItsGroup() != null)
                .map(member -> member.host() + " " + member.unlikeItsGroup())
                .findFirst();
    }

    /** Why {@code auto} plans to load this group. */
    Optional<String> whyLoadedByDefault() {
        return whyNotArm(true).or(this::stoppedExpiry).or(this::whyNoMajority);
    }

    /** The members that the group would go on without, each with the reason. */
    Map<String, String> absent() {
        Map<String, String> absent = new LinkedHashMap<>();
        for (ConfiguredMember member : members) {
            AgentInfo agent = running.get(member.host());
            if (agent == null) {
                absent.put(member.host(), "has no running agent");
            } else if (!List.of("PRIMARY", "SECONDARY").contains(agent.memberState())) {
                absent.put(member.host(), "is " + agent.memberState());
            }
        }
        return absent;
    }

    private Optional<String> stoppedExpiry() {
        return members.stream()
                .map(ConfiguredMember::host)
                .filter(host -> Optional.ofNullable(running.get(host))
                        .flatMap(AgentInfo::fileAccess)
                        .filter(FileAccess::restartResumesExpiry)
                        .isPresent())
                .findFirst()
                .map(host -> "a restart of " + host + " would start its TTL monitor, which has been stopped");
    }

    private Optional<String> whyNoMajority() {
        Map<String, String> absent = absent();
        List<ConfiguredMember> voters =
                members.stream().filter(ConfiguredMember::votes).toList();
        long present = voters.stream()
                .filter(member -> !absent.containsKey(member.host()))
                .count();
        if (present > voters.size() / 2) {
            return Optional.empty();
        }
        return Optional.of(absent.entrySet().stream()
                .map(member -> member.getKey() + " " + member.getValue())
                .collect(Collectors.joining(", ", "no majority of its members can take files (", ")")));
    }
}
