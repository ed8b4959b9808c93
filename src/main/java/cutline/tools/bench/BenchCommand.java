package cutline.tools.bench;

import cutline.cli.ExitStatus;
import cutline.cli.input.Converters;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.lab.Count;
import cutline.lab.DataOptions;
import cutline.lab.LabTool;
import cutline.lab.load.Shape;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cutline lab bench}, which {@code scripts/bench} runs. */
@Command(name = "bench", description = "Times backup and restore on fresh seeded clusters, and checks every result.")
public final class BenchCommand implements Callable<Integer>, LabTool {
    private static final long MIB = 1 << 20;

    /** The contenders. */
    enum Tool {
        CUTLINE,
        TOOLS,
        PBM
    }

    @Mixin
    Output output;

    @Mixin
    DataOptions dataOptions;

    @Option(
            names = "--writes",
            paramLabel = "N",
            converter = Count.class,
            description = "In the log. Default: one for every four shipments.")
    @Nullable
    Integer writes;

    @Option(
            names = "--steps",
            paramLabel = "STEP",
            split = " *, *",
            description = "Any of: ${COMPLETION-CANDIDATES}. Default: all but backup-again and backup-busy.")
    @Nullable
    Set<Step> steps;

    @Option(
            names = "--run",
            paramLabel = "TOOL",
            split = " *, *",
            description = "Any of: cutline, tools (mongodump and mongorestore), pbm. Default: all at hand.")
    @Nullable
    List<Tool> tools;

    @Option(names = "--pbm", paramLabel = "DIR", description = "The folder with pbm and pbm-agent.")
    @Nullable
    Path pbm;

    @Option(names = "--shards", paramLabel = "N", converter = Count.class, description = "Default: 2.")
    int shards = 2;

    @Option(names = "--members", paramLabel = "N", converter = Count.class, description = "In each group. Default: 3.")
    int members = 3;

    @Option(
            names = "--cache",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description = "Of each member. Default: 1GiB.")
    long cacheBytes = 1024 * MIB;

    @Option(
            names = "--oplog",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description = "Of each member. Default: 1GiB.")
    long oplogBytes = 1024 * MIB;

    @Option(names = "--mongodb", paramLabel = "VERSION", description = "One under .tools. Default: ${DEFAULT-VALUE}.")
    String version = ClusterSpec.DEFAULT_VERSION;

    @Option(names = "--dir", paramLabel = "DIR", description = "Where to put the clusters. Default: target/bench.")
    Path parent = Checkout.root().resolve("target/bench");

    @Override
    public Integer call() {
        BenchJob job = job();
        List<Contender> contenders = contenders();
        Scoreboard scoreboard = new Scoreboard(shards, output::note);
        Path folder = Folders.createTemporary(parent.toAbsolutePath(), "run");
        output.note("Logs are in " + folder + " until the run ends well.");
        contenders.forEach(contender -> contender.run(job, folder.resolve(contender.name()), scoreboard));

        String title = "%s: %,d shipments, %,d writes; %d shards of %d, MongoDB %s, %d MiB cache; %d cores"
                .formatted(
                        dataOptions.shape,
                        job.data().shipments(),
                        job.writes(),
                        shards,
                        members,
                        version,
                        cacheBytes / MIB,
                        Runtime.getRuntime().availableProcessors());
        List<BsonDocument> figures =
                scoreboard.figures().stream().map(BenchCommand::toJson).toList();
        output.result(
                Json.object("job", title, "figures", figures, "remarks", scoreboard.remarks()),
                title + "\n" + scoreboard.table());
        if (!scoreboard.figures().stream().allMatch(Figure::isRight)) {
            return ExitStatus.FAILED;
        }
        Folders.delete(folder);
        return ExitStatus.DONE;
    }

    private BenchJob job() {
        ClusterSpec cluster = ClusterSpec.sharded(shards)
                .members(members)
                .version(version)
                .cacheMb(Math.toIntExact(cacheBytes / MIB))
                .oplogMb(Math.toIntExact(oplogBytes / MIB))
                .fullSizeJournal();
        Set<Step> chosen = steps == null
                ? EnumSet.complementOf(EnumSet.of(Step.BACKUP_AGAIN, Step.BACKUP_BUSY))
                : EnumSet.copyOf(steps);
        chosen.add(Step.BACKUP);
        Tollmere data = dataOptions.data();
        return new BenchJob(cluster, data, writes == null ? Shape.usualWrites(data) : writes, chosen);
    }

    private List<Contender> contenders() {
        List<Tool> atHand = pbm == null ? List.of(Tool.CUTLINE, Tool.TOOLS) : List.of(Tool.values());
        return (tools == null ? atHand : tools)
                .stream().distinct().map(this::contender).toList();
    }

    private Contender contender(Tool tool) {
        return switch (tool) {
            case CUTLINE -> new CutlineContender();
            case TOOLS -> new DumpContender();
            case PBM -> {
                if (pbm == null) {
                    throw new WrongUsage("to run PBM, give the folder of its programs with --pbm");
                }
                yield new PbmContender(pbm);
            }
        };
    }

    private static BsonDocument toJson(Figure figure) {
        return Json.object(
                "tool", figure.tool(),
                "step", figure.step(),
                "seconds", figure.seconds(),
                "bytes", figure.bytes(),
                "toolCpuMillis", figure.toolCpu().toMillis(),
                "serverCpuMillis", figure.serverCpu().toMillis(),
                "peakRssBytes", figure.peakRssBytes(),
                "problems", figure.problems());
    }
}
