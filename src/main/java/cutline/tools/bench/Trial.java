package cutline.tools.bench;

import com.google.common.base.Stopwatch;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.Document;

/** One contender's turn on its own fresh cluster: the same data, the same writes and the same stopwatch for all. */
final class Trial {
    static final Duration NO_HURRY = Duration.ofHours(24);
    private static final int WRITER_THREADS = 8;
    private static final int LARGEST_BATCH = 200;
    private static final int LEAST_BATCHES = 100;

    private final String tool;
    private final BenchJob job;
    private final LocalCluster cluster;
    private final Judge judge;
    private final Scoreboard scoreboard;
    private final Snapshot seeded;
    private final List<Child> agents = new ArrayList<>();
    private final List<Child> stores = new ArrayList<>();

    Trial(String tool, BenchJob job, LocalCluster cluster, Scoreboard scoreboard) {
        this.tool = tool;
        this.job = job;
        this.cluster = cluster;
        this.judge = new Judge(cluster.client());
        this.scoreboard = scoreboard;
        scoreboard.progress(tool + ": seeding");
        Seeder.seed(cluster.client(), job.data());
        this.seeded = judge.now();
        scoreboard.progress(tool + ": seeded " + seeded);
    }

    BenchJob job() {
        return job;
    }

    Judge judge() {
        return judge;
    }

    /** The cluster before any writes. */
    Snapshot seeded() {
        return seeded;
    }

    void account(List<Child> toolAgents, List<Child> toolStores) {
        agents.addAll(toolAgents);
        stores.addAll(toolStores);
    }

    boolean wants(Step... steps) {
        return Stream.of(steps).anyMatch(job.steps()::contains);
    }

    /** Makes the job's writes, and returns the cluster as it was at the end of the second in which they stopped. */
    Snapshot write() {
        int batch = Math.clamp(job.writes() / (WRITER_THREADS * LEAST_BATCHES), 1, LARGEST_BATCH);
        TrafficSpec spec = TrafficSpec.atRate(job.data().seed(), TrafficSpec.FLAT_OUT)
                .withThreads(WRITER_THREADS)
                .withBatch(batch);
        try (Traffic traffic = Traffic.start(cluster.client(), job.data(), spec)) {
            Await.until("the writes", NO_HURRY, () -> traffic.writes() >= job.writes());
            scoreboard.progress(tool + ": " + traffic.stop());
        }
        return judge.at(
                ClusterTime.endOfSecond(ClusterTime.of(judge.time()).instant()).bson());
    }

    void time(Step step, Runnable work) {
        time(step, work, List::of);
    }

    void timeRestore(Step step, Snapshot expected, Runnable work) {
        time(step, work, () -> judge.compare(expected));
    }

    /** Does nothing unless the job has the step. {@code check} is not timed. */
    void time(Step step, Runnable work, Supplier<List<String>> check) {
        if (!wants(step)) {
            return;
        }
        settle();
        Duration commandsBefore = Usage.cpuOfEndedCommands();
        Map<Long, Duration> toolBefore = Usage.cpu(toolProcesses());
        Map<Long, Duration> serversBefore = Usage.cpu(servers());
        Stopwatch stopwatch = Stopwatch.createStarted();
        List<String> failure = problemsOf(() -> {
            work.run();
            return List.of();
        });
        Duration wall = stopwatch.elapsed();
        Duration toolCpu = Usage.cpuSince(toolBefore, toolProcesses())
                .plus(Usage.cpuOfEndedCommands().minus(commandsBefore))
                .minus(Usage.cpuOfEnded(serversBefore, servers()));
        Duration serverCpu = Usage.cpuSince(serversBefore, servers());
        long peakRss = Usage.peakRssBytes(agents);
        List<String> problems = new ArrayList<>(failure.isEmpty() ? problemsOf(check) : failure);
        agents.stream().filter(agent -> !agent.isAlive()).forEach(agent -> problems.add(agent + " has exited"));
        scoreboard.add(new Figure(tool, step, seeded.bytes(), wall, toolCpu, serverCpu, peakRss, problems));
    }

    private static List<String> problemsOf(Supplier<List<String>> action) {
        try {
            return action.get();
        } catch (Failure | MongoException | CompletionException e) {
            return List.of(String.valueOf(e.getMessage()));
        }
    }

    /** No step should pay for the replication and checkpoints that the last one left behind. */
    private void settle() {
        Parallel.forEach(
                cluster.groups().size(),
                cluster.groups(),
                group -> group.primary()
                        .admin(new Document("appendOplogNote", 1)
                                .append("data", new Document())
                                .append(
                                        "writeConcern",
                                        new Document("w", group.members().size()))));
        Parallel.forEach(cluster.members().size(), cluster.members(), member -> member.admin(new Document("fsync", 1)));
    }

    private List<Child> toolProcesses() {
        return Stream.concat(agents.stream(), stores.stream()).toList();
    }

    private List<Child> servers() {
        return cluster.nodes().stream().map(Node::process).toList();
    }
}
