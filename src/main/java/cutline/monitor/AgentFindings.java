package cutline.monitor;

import static cutline.base.Units.some;
import static cutline.monitor.Finding.problem;
import static cutline.monitor.Finding.warning;

import cutline.base.Units;
import cutline.control.AgentInfo;
import cutline.control.Lease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the agents' heartbeats and leases say needs a person. Agents that give the same reason share a finding. */
record AgentFindings(List<GroupStatus> groups) {
    /** An idle group writes a no-op only every 10 s, so a smaller lag means nothing. */
    private static final Duration LAGGING = Duration.ofSeconds(30);

    private static final List<String> HEALTHY_STATES = List.of("PRIMARY", "SECONDARY");

    static Finding.Level levelOf(GroupStatus group) {
        return new AgentFindings(List.of(group))
                .findings().stream()
                        .map(Finding::level)
                        .min(Comparator.naturalOrder())
                        .orElse(Finding.Level.GOOD);
    }

    List<Finding> findings() {
        List<Finding> findings = new ArrayList<>();
        List<String> deserted = groups.stream()
                .filter(group -> group.agents().stream().noneMatch(AgentFindings::isMeantToWork))
                .map(GroupStatus::name)
                .toList();
        if (!deserted.isEmpty() && agents().findAny().isEmpty()) {
            findings.add(problem(
                    "No agent has been heard from in " + some(deserted) + ".",
                    "Run 'cutline agent --node mongodb://HOST:PORT' beside each mongod. If they are running, their"
                            + " heartbeats cannot commit: mend the majority of the config group or replica set."));
        } else if (!deserted.isEmpty()) {
            findings.add(problem(
                    "No agent at all is running for " + some(deserted) + ".",
                    "Run 'cutline agent --node mongodb://HOST:PORT' beside each mongod."));
        }
        byReason(abilities -> Stream.ofNullable(abilities.fault()))
                .forEach((fault, hosts) -> findings.add(problem(
                        "The agent cannot work beside " + some(hosts) + ": " + fault,
                        "Mend that on its host. Restart it only if you change its URI or variables.")));
        groups.stream()
                .flatMap(group -> group.failing().stream())
                .collect(Collectors.groupingBy(Lease::job, TreeMap::new, Collectors.toList()))
                .forEach((job, leases) -> findings.add(problem(
                        "The job '" + job + "' keeps failing in "
                                + some(leases.stream()
                                        .map(lease -> lease.group().name())
                                        .toList()) + ". "
                                + leases.getFirst().failedAttempts().describe(),
                        "See 'cutline events', and the agents' logs.")));
        List<String> missing = groups.stream()
                .filter(group -> !deserted.contains(group.name()))
                .flatMap(group -> group.missingAgents().stream().map(host -> host + " (" + group.name() + ")"))
                .toList();
        if (!missing.isEmpty()) {
            findings.add(warning("No agent beside " + some(missing) + ".", "Start it, or read its log."));
        }
        List<String> ailing = agents().filter(AgentFindings::hasAilingMember)
                .map(agent -> agent.host() + " (" + agent.group().name() + ", " + ailment(agent) + ")")
                .toList();
        if (!ailing.isEmpty()) {
            findings.add(warning("Members that cannot take work: " + some(ailing) + ".", "See rs.status() there."));
        }
        byReason(abilities -> abilities.warnings().stream())
                .forEach((lapse, hosts) ->
                        findings.add(warning("The agent beside " + some(hosts) + " " + lapse, "See its log.")));
        return findings;
    }

    private Stream<AgentInfo> agents() {
        return groups.stream().flatMap(group -> group.agents().stream());
    }

    private Map<String, List<String>> byReason(Function<AgentInfo.Abilities, Stream<String>> reasons) {
        Map<String, List<String>> hosts = new TreeMap<>();
        agents().forEach(agent -> reasons.apply(agent.abilities())
                .forEach(reason ->
                        hosts.computeIfAbsent(reason, _ -> new ArrayList<>()).add(agent.host())));
        return hosts;
    }

    private static boolean isMeantToWork(AgentInfo agent) {
        return agent.abilities().memberSetting() == null;
    }

    /** An agent that cannot log in knows nothing of its member. */
    private static boolean hasAilingMember(AgentInfo agent) {
        return isMeantToWork(agent)
                && agent.abilities().fault() == null
                && (!HEALTHY_STATES.contains(agent.memberState())
                        || agent.lag().compareTo(LAGGING) > 0
                        || agent.whyIdle().isPresent());
    }

    private static String ailment(AgentInfo agent) {
        return HEALTHY_STATES.contains(agent.memberState())
                ? agent.whyIdle().orElse(Units.span(agent.lag()) + " behind")
                : agent.memberState();
    }
}
