package cutline.checker;

import cutline.checker.fault.NodeFaults;
import cutline.checker.fault.StoreKind;
import cutline.checker.fault.SwapFaults;
import cutline.lab.sandbox.ClusterSpec;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options of {@code scripts/check}. */
@Command(
        name = "scripts/check",
        description = "Checks docs/promises.md from outside, under random faults.",
        showDefaultValues = true)
final class Options {
    @Option(names = "--seed", description = "Chooses the writes, steps and faults. Timing still differs between runs.")
    long seed = 1;

    @Option(names = "--runs", description = "How many runs, with seeds counting up.")
    int runs = 1;

    @Option(
            names = "--for",
            converter = Span.class,
            description = "How long each run works under faults, such as 90s or 20m.")
    Duration length = Duration.ofMinutes(2);

    @Option(names = "--retain", converter = Span.class, description = "The history that Cutline is told to keep.")
    Duration retain = Duration.ofMinutes(2);

    @Option(names = "--keep-daily", description = "Keep the first backup too, and read it after its log has expired.")
    boolean keepDaily;

    @Option(
            names = "--standby",
            description = "Run a standby under faults of its own. At the end the store moves, and it is promoted.")
    boolean standby;

    @Option(names = "--steps", split = ",", description = "Take only these steps: ${COMPLETION-CANDIDATES}.")
    List<Operator.Step> steps = List.of();

    @Option(
            names = "--opening",
            split = ",",
            description = "Take these steps first, however long they last. Without --steps: full,contest,load,rewind.")
    List<Operator.Step> opening = List.of();

    @Option(names = "--methods", split = ",", description = "Those of the restores whose step names none.")
    List<String> methods = List.of("auto", "load", "rewind", "files");

    @Option(names = "--faults", split = ",", description = "What may happen to a member or its agent.")
    List<NodeFaults.Kind> faults = List.of(NodeFaults.Kind.values());

    @Option(names = "--swap-faults", split = ",", description = "What may happen to a member in files_swap.")
    List<SwapFaults.Kind> swapFaults = List.of(SwapFaults.Kind.values());

    @Option(names = "--megabytes", description = "The size of the data.")
    int megabytes = 4;

    @Option(names = "--mongodb", description = "The sandbox's version.")
    String mongodb = ClusterSpec.DEFAULT_VERSION;

    @Option(
            names = "--store-kind",
            description = "The sandbox's: ${COMPLETION-CANDIDATES}. Some faults need s3, and lock_kept needs minio.")
    StoreKind storeKind = StoreKind.S3;

    @Option(names = "--keep", description = "Keep the history and logs of a run with no violation too.")
    boolean keep;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this.")
    boolean help;

    @ArgGroup(exclusive = false, heading = "Instead of a sandbox, with no faults of the checker's own:%n")
    @Nullable
    Existing existing;

    /** A cluster and store that someone else runs, and breaks. */
    static final class Existing {
        @Option(names = "--cluster", required = true, description = "A mongos of an empty cluster whose agents run.")
        String cluster;

        @Option(names = "--store", required = true, description = "An unused store of any kind.")
        String store;

        @Option(names = "--endpoint", description = "The store's address, as agents reach it too.")
        @Nullable
        String endpoint;

        @Option(names = "--majority-may-fail", description = "A failed backup is then no violation.")
        boolean majorityMayFail;
    }

    static final class Span implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return Duration.parse("PT" + text);
        }
    }
}
