package cutline.tools.bench;

import cutline.base.Budget;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One restore by files into a fresh cluster of one shard, by the programs of some checkout.
 *
 * @param cores that each member shares with its agent. Other processes run wherever there is room
 * @param occupied whether the cluster has a collection already, so that its members restart in turn
 */
record RestoreTrial(
        GeneratedSource source, StoreEndpoint endpoint, int members, int cores, boolean occupied, IndexCheck check) {
    private static final int CACHE_MB = 1024;
    private static final Duration LIMIT = Duration.ofHours(6);
    private static final String SWAPPED = "swapped in the files";

    enum IndexCheck {
        NONE,
        QUERIES,
        ENTRIES
    }

    RestoreTiming run(Path checkout, Path folder, Consumer<String> notes) {
        Path launcher = checkout.resolve("bin/cutline");
        ClusterSpec spec =
                ClusterSpec.sharded(1).members(members).cacheMb(CACHE_MB).withoutLogins();
        try (Sandbox sandbox = Sandbox.startWithoutAgents(spec, folder)) {
            sandbox.startAgents(member -> agentFor(member, launcher));
            Map<String, String> environment = sandbox.environment();
            environment.putAll(endpoint.environment());
            Cli cli = sandbox.cli(launcher, environment).limitedTo(LIMIT);
            cli.run(
                            "init",
                            "--store",
                            sandbox.store().url(),
                            "--endpoint",
                            sandbox.store().endpoint(),
                            "--schedule=off")
                    .succeeded();
            if (occupied) {
                sandbox.cluster().client().getDatabase("earlier").createCollection("earlier");
            }
            Await.until("every agent to report", () -> cli.run("doctor").status() == 0);
            List<Node> shard = sandbox.cluster().shard(0).members();
            IntStream.range(0, members).forEach(number -> pin(sandbox, shard.get(number), number));

            RestoreTiming timing =
                    time(checkout, cli, shard.stream().map(sandbox::agent).toList());

            notes.accept("Checking after " + timing.summary());
            // They would now write a new base, which takes as much room as the store.
            sandbox.agents().forEach(Child::kill);
            Parallel.forEach(
                    members,
                    shard,
                    member -> new RestoredMember(member)
                            .require(
                                    source.expected(),
                                    GeneratedStore.COLLECTION.indexes(),
                                    check == IndexCheck.NONE
                                            ? List.of()
                                            : StoreShape.parse(source.shape()).extraIndexes()));
            new RestoredMember(shard.getFirst()).requireNoIndexBuild();
            if (check == IndexCheck.ENTRIES) {
                Parallel.map(members, shard, member -> new RestoredMember(member).requireValid())
                        .forEach(notes);
            }
            return timing;
        }
    }

    private AgentSpec agentFor(Node member, Path launcher) {
        AgentSpec spec =
                AgentSpec.beside(member).launchedBy(launcher).with("CUTLINE_PROCESSORS", Integer.toString(cores));
        for (Map.Entry<String, String> variable : endpoint.environment().entrySet()) {
            spec = spec.with(variable.getKey(), variable.getValue());
        }
        return spec;
    }

    private RestoreTiming time(Path checkout, Cli cli, List<Child> agents) {
        Map<Long, Duration> cpuBefore = Usage.cpu(agents);
        RestoreTimeline timeline = new RestoreTimeline(agents);
        Cli.Running restore = cli.start(
                "restore",
                "--from=" + source.url(),
                "--endpoint=" + endpoint.url(),
                "--time=" + source.end(),
                "--method=files",
                "--no-undo",
                "--yes");
        Await.until("the restore to end", LIMIT, () -> {
            timeline.look();
            return restore.result().isDone();
        });
        double seconds = restore.await().succeeded().elapsed().toMillis() / 1e3;
        double coreSeconds = Usage.cpuSince(cpuBefore, agents).toMillis() / 1e3 / members;
        for (Child agent : agents) {
            if (!agent.log().contains(SWAPPED)) {
                throw new Failure(agent + " gave its member no files. " + agent.logTail());
            }
        }
        return new RestoreTiming(
                checkout,
                source.expected().documents().bytes(),
                seconds,
                timeline.firstBuildStart(),
                Math.round(1e3 * (seconds - timeline.lastBuildEnd())) / 1e3,
                coreSeconds,
                agents.stream().map(timeline::of).toList());
    }

    /** What the agent starts later, its build and its member, inherits the same cores. */
    private void pin(Sandbox sandbox, Node member, int number) {
        String own = IntStream.range(number * cores, (number + 1) * cores)
                .mapToObj(core -> Integer.toString(core % Budget.ofProcess().processors()))
                .collect(Collectors.joining(","));
        Cli taskset = Cli.of(Path.of("taskset"), Map.of(), sandbox.logs().resolve("commands"));
        for (Child process : List.of(member.process(), sandbox.agent(member))) {
            String pid = Long.toString(process.handle().pid());
            // It fails if one of the threads ends meanwhile.
            Await.until(
                    process + " to be given the cores " + own,
                    () -> taskset.run("--all-tasks", "--pid", "--cpu-list", own, pid)
                                    .status()
                            == 0);
        }
    }
}
