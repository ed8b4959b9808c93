package cutline.tools.bench;

import cutline.base.Budget;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Units;
import cutline.cli.input.Converters;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.lab.Count;
import cutline.lab.LabTool;
import cutline.lab.generated.ExtraIndex;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Folders;
import cutline.tools.shapes.DataShape;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cutline lab bench-restore}, which {@code scripts/bench-restore} runs. */
@Command(
        name = "bench-restore",
        description = "Times a whole restore by files of a generated store with 68 layers into real servers,"
                + " and compares every member's documents with the generator's.")
public final class RestoreBenchCommand implements Runnable, LabTool {
    private static final int LAYERS = 68;
    /** What is restored for each document of the base, as the layers add more documents than they delete. */
    private static final int BYTES_A_DOCUMENT = 1050;

    private static final long LEAST_BYTES = 1_000_000;
    private static final long MOST_BYTES = 900_000_000_000L;

    @Mixin
    Output output;

    @Option(
            names = "--size",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description = "Of the documents. Default: 2GB.")
    long bytes = 2_000_000_000L;

    @Option(
            names = "--shapes",
            paramLabel = "SHAPE",
            split = ",",
            arity = "0..1",
            description =
                    "Writes each of these shapes of data, or all, to a real cluster and backs it up, in place of a generated"
                            + " store: ${COMPLETION-CANDIDATES}. Of the other options, --size, --members, --cores, --delay and --dir apply.")
    @Nullable
    List<DataShape> shapes;

    @Option(
            names = "--at-once",
            paramLabel = "N",
            converter = Count.class,
            description = "How many shapes run side by side. Default: 1.")
    int atOnce = 1;

    @Option(names = "--members", paramLabel = "N", converter = Count.class, description = "Of the shard. Default: 1.")
    int members = 1;

    @Option(
            names = "--cores",
            paramLabel = "N",
            converter = Count.class,
            description = "For each member and its agent. Default: 8.")
    int cores = 8;

    @Option(
            names = "--occupied",
            description = "Gives the cluster a collection first, so that members restart in turn.")
    boolean occupied;

    @Option(
            names = "--delay",
            paramLabel = "MS",
            description = "Milliseconds that each request to the store waits. Default: 20.")
    int delayMillis = 20;

    @Option(
            names = "--indexes",
            paramLabel = "KIND",
            split = ",",
            description = "Adds an index of each kind: ${COMPLETION-CANDIDATES}.")
    List<ExtraIndex> extraIndexes = List.of();

    @Option(
            names = "--check",
            paramLabel = "DEPTH",
            description =
                    "How far the extra indexes are checked: not (none), by a query each (queries), or by the server's"
                            + " validate, on one core (entries). Default: entries.")
    RestoreTrial.IndexCheck check = RestoreTrial.IndexCheck.ENTRIES;

    @Option(names = "--tls", description = "Reads the store over TLS, as from any cloud.")
    boolean tls;

    @Option(names = "--image", description = "Has a full backup's image in place of a compacted base.")
    boolean image;

    @Option(names = "--random-ids", description = "Gives the documents ids that do not ascend.")
    boolean randomIds;

    @Option(names = "--erasure", description = "Records one document in 5,000 as erased.")
    boolean erasure;

    @Option(
            names = "--store-limit",
            paramLabel = "N",
            converter = Count.class,
            description = "Requests a second, over which the store answers SlowDown. Default: none.")
    int storeLimit = Integer.MAX_VALUE;

    @Option(
            names = "--outage",
            paramLabel = "SECONDS",
            converter = Count.class,
            description = "How long the store is away, once about a third of it has been read. Default: not at all.")
    int outageSeconds;

    @Option(
            names = "--checkout",
            paramLabel = "DIR",
            description = "A built checkout whose programs are timed. Several take turns. Default: this one.")
    List<Path> checkouts = List.of(Checkout.root());

    @Option(
            names = "--times",
            paramLabel = "N",
            converter = Count.class,
            description = "For each checkout. Default: 1.")
    int times = 1;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Where to put the cluster. Each member takes 0.7 of the size. Default: target/bench.")
    Path parent = Checkout.root().resolve("target/bench");

    @Option(
            names = "--store-dir",
            paramLabel = "DIR",
            description =
                    "Keeps the store there for later runs. It takes half the size. Default: new data, beside the cluster.")
    @Nullable
    Path storeFolder;

    @Override
    public void run() {
        requireSound();
        if ((long) members * cores > Budget.ofProcess().processors()) {
            output.note(
                    "This machine has only " + Budget.ofProcess().processors() + " cores for the members to share.");
        }
        Path folder = Folders.createTemporary(parent.toAbsolutePath(), "restore");
        output.note("Logs are in " + folder + " until the run ends well.");
        if (shapes != null) {
            timeShapes(
                    shapes.isEmpty()
                            ? List.of(DataShape.values())
                            : shapes.stream().distinct().toList(),
                    folder);
            return;
        }
        List<RestoreTiming> timings = timeAll(folder);
        Folders.delete(folder);

        RestoreTiming median = timings.stream()
                .filter(timing -> timing.checkout().equals(timings.getFirst().checkout()))
                .sorted(Comparator.comparingDouble(RestoreTiming::seconds))
                .toList()
                .get(times / 2);
        output.result(
                median.toJson()
                        .append(
                                "runs",
                                new BsonArray(timings.stream()
                                        .map(RestoreTiming::toJson)
                                        .toList())),
                timings.stream().map(RestoreTiming::summary).collect(Collectors.joining("\n")));
    }

    private void timeShapes(List<DataShape> chosen, Path folder) {
        List<ShapeFigure> figures = Parallel.flatMap(atOnce, chosen, shape -> timeShape(shape, folder))
                .toList();
        output.result(
                Json.object("shapes", figures.stream().map(ShapeFigure::toJson).toList()), ShapeFigure.table(figures));
        if (figures.size() < chosen.size()) {
            throw new Failure(
                    Units.count(chosen.size() - figures.size(), "shape") + " failed. The logs are in " + folder);
        }
        Folders.delete(folder);
    }

    /** Empty if it failed, as the other shapes are still worth their time. */
    private List<ShapeFigure> timeShape(DataShape shape, Path folder) {
        DistantStore distance = new DistantStore(Duration.ofMillis(delayMillis), storeLimit, Duration.ZERO, 0);
        try {
            ShapeFigure figure = new ShapeTrial(bytes, members, cores, distance)
                    .run(shape, folder.resolve(shape.toString()), output::note);
            output.note(figure.row(List.of()));
            return List.of(figure);
        } catch (RuntimeException e) {
            output.note("The shape " + shape + " failed: " + e);
            return List.of();
        }
    }

    private void requireSound() {
        if (bytes < LEAST_BYTES || bytes > MOST_BYTES || delayMillis < 0) {
            throw new WrongUsage("--size must be from 1MB to 900GB, and --delay cannot be negative");
        }
        for (Path checkout : checkouts) {
            if (!Files.exists(checkout.resolve("target/cutline.jar"))) {
                throw new WrongUsage(checkout + " is not a built checkout; run scripts/build in it");
            }
        }
    }

    private List<RestoreTiming> timeAll(Path folder) {
        // A shape's text is also its seed.
        String shape = bytes / BYTES_A_DOCUMENT + "-" + LAYERS
                + extraIndexes.stream().map(index -> "-" + index).collect(Collectors.joining())
                + (image ? "-striped" : "") + (randomIds ? "-random" : "") + (erasure ? "-erased" : "")
                + (storeFolder == null ? "-" + ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE) : "");
        Path ownStore = folder.resolve("source");
        List<RestoreTiming> timings = new ArrayList<>();
        DistantStore distance = new DistantStore(
                Duration.ofMillis(delayMillis), storeLimit, Duration.ofSeconds(outageSeconds), bytes / 6);
        try (GeneratedSource source =
                GeneratedSource.open(storeFolder == null ? ownStore : storeFolder, shape, distance, output::note)) {
            RestoreTrial trial = new RestoreTrial(
                    source,
                    tls ? StoreEndpoint.overTls(source.server(), folder) : StoreEndpoint.plain(source.server()),
                    members,
                    cores,
                    occupied,
                    extraIndexes.isEmpty() ? RestoreTrial.IndexCheck.NONE : check);
            for (int run = 0; run < times * checkouts.size(); run++) {
                Path checkout =
                        checkouts.get(run % checkouts.size()).toAbsolutePath().normalize();
                distance.reset();
                RestoreTiming timing = trial.run(checkout, folder.resolve("run" + run), output::note);
                output.note("Restored and checked by " + checkout.getFileName() + ":\n" + timing.timeline());
                output.note(distance.summary());
                timings.add(timing);
            }
        } finally {
            Folders.delete(ownStore);
        }
        return timings;
    }
}
