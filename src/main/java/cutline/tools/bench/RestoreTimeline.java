package cutline.tools.bench;

import com.google.common.base.Ascii;
import cutline.base.Failure;
import cutline.filebuild.BuildMain;
import cutline.lab.sandbox.Child;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** When each member reached each step of a restore by files: its build by that process's life, the rest by its agent's log. */
final class RestoreTimeline {
    private static final Pattern STAGE = Pattern.compile("(?m)^(\\S+) .*its member's files: (\\w+)");
    private static final Pattern STARTED = Pattern.compile("(?m)^(\\S+) .*starting its build");

    private final Instant start = Instant.now();
    private final List<Child> agents;
    private final Map<Child, Build> builds = new HashMap<>();

    /** @param seconds since the command's start */
    record Reached(String step, double seconds) {}

    private record Build(ProcessHandle process, Instant firstSeen, Instant lastSeen) {}

    RestoreTimeline(List<Child> agents) {
        this.agents = agents;
    }

    /** A build's times are as exact as this is called often. */
    void look() {
        for (Child agent : agents) {
            Build known = builds.get(agent);
            Stream<ProcessHandle> running = known != null && known.process().isAlive()
                    ? Stream.of(known.process())
                    : agent.handle().children().filter(RestoreTimeline::isBuild);
            Instant now = Instant.now();
            running.forEach(
                    process -> builds.put(agent, new Build(process, known == null ? now : known.firstSeen(), now)));
        }
    }

    double firstBuildStart() {
        return agents.stream()
                .mapToDouble(agent -> secondsAt(startOf(agent)))
                .min()
                .orElseThrow();
    }

    double lastBuildEnd() {
        return agents.stream()
                .mapToDouble(agent -> secondsAt(buildOf(agent).lastSeen()))
                .max()
                .orElseThrow();
    }

    List<Reached> of(Child agent) {
        Stream<Reached> ofBuild = Stream.of(
                new Reached("build starts", secondsAt(startOf(agent))),
                new Reached("build ends", secondsAt(buildOf(agent).lastSeen())));
        Stream<Reached> logged = STAGE.matcher(agent.log())
                .results()
                .map(line -> new Reached(
                        Ascii.toLowerCase(line.group(2)),
                        secondsAt(OffsetDateTime.parse(line.group(1)).toInstant())));
        return Stream.concat(ofBuild, logged)
                .sorted(Comparator.comparingDouble(Reached::seconds))
                .toList();
    }

    /** Its JVM may have been waiting. An older release logs no start, and starts none early. */
    private Instant startOf(Child agent) {
        return STARTED.matcher(agent.log())
                .results()
                .findFirst()
                .map(line -> OffsetDateTime.parse(line.group(1)).toInstant())
                .orElseGet(() -> buildOf(agent).firstSeen());
    }

    private Build buildOf(Child agent) {
        Build build = builds.get(agent);
        if (build == null) {
            throw new Failure(agent + " was not seen to build any files. " + agent.logTail());
        }
        return build;
    }

    private double secondsAt(Instant time) {
        return Duration.between(start, time).toMillis() / 1e3;
    }

    private static boolean isBuild(ProcessHandle process) {
        return process.info().commandLine().orElse("").contains(BuildMain.class.getName());
    }
}
