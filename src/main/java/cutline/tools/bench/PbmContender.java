package cutline.tools.bench;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bson.Document;

/**
 * Percona Backup for MongoDB: logical backups to a local folder. Its settings are the defaults, except that it closes
 * a slice of the log every 15 seconds, not every 10 minutes, which shortens only untimed waiting.
 */
public final class PbmContender implements Contender {
    static final String NAME = "pbm";

    private final Path programs;

    /** {@code programs} is the folder with {@code pbm} and {@code pbm-agent}. */
    public PbmContender(Path programs) {
        this.programs = programs.toAbsolutePath();
        for (String program : List.of("pbm", "pbm-agent")) {
            if (!Files.isExecutable(programs.resolve(program))) {
                throw new Failure("there is no program " + program + " in " + this.programs + ".");
            }
        }
    }

    @Override
    public String name() {
        return NAME;
    }

    @Override
    public void run(BenchJob job, Path folder, Scoreboard scoreboard) {
        Path store = Folders.create(folder.resolve("store"));
        List<Child> agents = new ArrayList<>();
        try (LocalCluster cluster = LocalCluster.start(job.cluster(), folder)) {
            Cli pbm = Cli.of(
                            programs.resolve("pbm"),
                            Map.of("PBM_MONGODB_URI", cluster.config().uri()),
                            cluster.logs())
                    .limitedTo(Trial.NO_HURRY);
            cluster.members().forEach(member -> agents.add(startAgent(member, cluster.logs())));
            Path settings = Folders.write(folder.resolve("pbm.yaml"), settings(store));
            pbm.run("config", "--file", settings.toString()).succeeded();
            Trial trial = new Trial(NAME, job, cluster, scoreboard);
            trial.account(agents, List.of());
            Await.until("PBM's agents", () -> healthyAgents(pbm) == agents.size() && isIdle(pbm));
            compete(trial, pbm, cluster);
        } finally {
            agents.forEach(Child::kill);
            Folders.delete(store);
        }
    }

    private static String settings(Path store) {
        return """
            storage:
              type: filesystem
              filesystem:
                path: '%s'
            pitr:
              oplogSpanMin: 0.25
            """.formatted(store);
    }

    private static void compete(Trial trial, Cli pbm, LocalCluster cluster) {
        trial.time(Step.BACKUP, () -> pbm.run("backup", "--wait").succeeded());
        String backup =
                ask(pbm, "list").getList("snapshots", Document.class).getFirst().getString("name");
        if (!trial.wants(Step.RESTORE_TIME)) {
            trial.write();
            restore(trial, Step.RESTORE, trial.seeded(), pbm, cluster, backup);
            return;
        }
        Await.until("PBM to be idle", () -> isIdle(pbm));
        pbm.run("config", "--set", "pitr.enabled=true").succeeded();
        Await.until(
                "PBM to follow the log",
                () -> ask(pbm, "status").get("pitr", Document.class).getBoolean("run"));
        Snapshot written = trial.write();
        // PBM takes a time to mean the start of its second.
        ClusterTime next = ClusterTime.of(written.time()).next();
        Await.until("PBM to store the log", Trial.NO_HURRY, () -> loggedThrough(pbm) > next.seconds());
        pbm.run("config", "--set", "pitr.enabled=false").succeeded();
        Await.until(
                "PBM to leave the log",
                () -> !ask(pbm, "status").get("pitr", Document.class).getBoolean("run"));
        restore(trial, Step.RESTORE, trial.seeded(), pbm, cluster, backup);
        restore(
                trial,
                Step.RESTORE_TIME,
                written,
                pbm,
                cluster,
                "--time=" + next.instant().toString().replace("Z", ""));
    }

    /** PBM needs the balancer and the routers stopped. Neither that nor starting them again is timed. */
    private static void restore(Trial trial, Step step, Snapshot expected, Cli pbm, LocalCluster cluster, String goal) {
        if (!trial.wants(step)) {
            return;
        }
        Await.until("PBM to be idle", () -> isIdle(pbm));
        cluster.admin(new Document("balancerStop", 1));
        cluster.routers().forEach(Node::stop);
        trial.time(step, () -> pbm.run("restore", goal, "--wait", "--yes").succeeded(), () -> {
            cluster.routers().forEach(Node::start);
            return trial.judge().compare(expected);
        });
        cluster.routers().forEach(Node::start);
    }

    private Child startAgent(Node member, Path logs) {
        String name = "pbm-agent-" + member.name();
        List<String> command = List.of(programs.resolve("pbm-agent").toString(), "--mongodb-uri=" + member.uri());
        Child agent = new Child(name, command, Map.of(), logs.resolve(name + ".log"));
        agent.start();
        return agent;
    }

    private static long healthyAgents(Cli pbm) {
        return documents(ask(pbm, "status"), "cluster")
                .flatMap(group -> documents(group, "nodes"))
                .filter(node -> node.getBoolean("ok"))
                .count();
    }

    private static boolean isIdle(Cli pbm) {
        return ask(pbm, "status").get("running", new Document()).isEmpty();
    }

    private static long loggedThrough(Cli pbm) {
        return documents(ask(pbm, "list").get("pitr", Document.class), "ranges")
                .mapToLong(span -> span.get("range", Document.class)
                        .get("end", Number.class)
                        .longValue())
                .max()
                .orElse(0);
    }

    private static Stream<Document> documents(Document parent, String field) {
        return parent.getList(field, Document.class, List.of()).stream();
    }

    private static Document ask(Cli pbm, String command) {
        return pbm.run(command, "--out=json").succeeded().json();
    }
}
