package cutline.lab;

import cutline.cli.input.Converters;
import cutline.lab.load.Shape;
import cutline.lab.load.Tollmere;
import picocli.CommandLine.Option;

/** The options that name a data set. */
public final class DataOptions {
    @Option(
            names = "--size",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description = "Of the BSON. Default: 200MB.")
    long bytes = 200_000_000;

    @Option(
            names = "--shape",
            paramLabel = "SHAPE",
            description = "One of: ${COMPLETION-CANDIDATES}. Default: reference.")
    public Shape shape = Shape.REFERENCE;

    @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
    long seed = 1;

    public Tollmere data() {
        return shape.data(seed, bytes);
    }
}
