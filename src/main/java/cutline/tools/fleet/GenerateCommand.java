package cutline.tools.fleet;

import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.bson.Fingerprint;
import cutline.cli.input.Converters;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.lab.Count;
import cutline.lab.generated.ClusterShape;
import cutline.lab.generated.GeneratedCluster;
import cutline.store.ObjectStore;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "generate",
        description = "Writes the store of a sharded cluster without a database, and prints its newest restorable time."
                + " It keeps the shards that are there already.")
final class GenerateCommand implements Runnable {
    private static final int MOST_SHARDS = 1_000;
    private static final int MOST_DOCUMENTS = 1_000_000_000;
    private static final int MOST_LAYERS = 168;

    @Mixin
    Output output;

    @Mixin
    GeneratedStoreOption where;

    @Option(names = "--shards", required = true, paramLabel = "N", converter = Count.class, description = "In all.")
    int shards;

    @Option(
            names = "--only",
            paramLabel = "I",
            description = "Write only this shard's part, counted from 0. A last run without it joins the parts.")
    @Nullable
    Integer only;

    @Option(
            names = "--size",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description = "Of the BSON in the largest shard's base. The layers add a tenth. Default: 200MB.")
    long bytes = 200_000_000;

    @Option(
            names = "--documents",
            paramLabel = "N",
            converter = Count.class,
            description = "The same as a number of documents, in place of --size.")
    @Nullable
    Integer documents;

    @Option(
            names = "--layers",
            paramLabel = "N",
            converter = Count.class,
            description = "Of an hour each. Default: 68.")
    int layers = 68;

    @Option(
            names = "--contents",
            paramLabel = "KIND",
            description = "usual (1 KB), compressible (1 KB that compress to a quarter) or small. Default: usual.")
    ClusterShape.Contents contents = ClusterShape.Contents.USUAL;

    @Option(names = "--uneven", description = "The shards' sizes fall evenly from the first to a quarter of it.")
    boolean uneven;

    @Option(names = "--hashed", description = "Shard by the hash of _id, which takes a fourth index.")
    boolean hashed;

    @Override
    public void run() {
        ClusterShape shape = shape();
        try (ObjectStore store = where.create()) {
            GeneratedCluster cluster = new GeneratedCluster(store);
            if (only != null) {
                Fingerprint made = write(cluster, shape, only).expected().documents();
                output.result(Json.object("documents", made.documents()), ClusterShape.nameOf(only) + " is written.");
                return;
            }
            List<GeneratedCluster.Part> parts = IntStream.range(0, shards)
                    .mapToObj(shard -> write(cluster, shape, shard))
                    .toList();
            ClusterTime end = cluster.join(parts);
            output.result(Json.object("time", end.toString()), end.toString());
        }
    }

    private GeneratedCluster.Part write(GeneratedCluster cluster, ClusterShape shape, int shard) {
        GeneratedCluster.Part part = cluster.writePart(shape, shard);
        Fingerprint made = part.expected().documents();
        output.note("%s ends with %s of %s. It takes %s in the store, of which the base takes %s for %s."
                .formatted(
                        ClusterShape.nameOf(shard),
                        Units.count(made.documents(), "document"),
                        Units.bytes(made.bytes()),
                        Units.bytes(part.storedBytes()),
                        Units.bytes(part.base().storedBytes()),
                        Units.bytes(part.base().rawBytes())));
        return part;
    }

    private ClusterShape shape() {
        long count = documents == null ? Math.ceilDiv(bytes, ClusterShape.documentBytes(contents)) : documents;
        if (shards > MOST_SHARDS || count < 1 || count > MOST_DOCUMENTS || layers > MOST_LAYERS) {
            throw new WrongUsage("it generates up to %,d shards, each with 1 to %,d documents in up to %d layers"
                    .formatted(MOST_SHARDS, MOST_DOCUMENTS, MOST_LAYERS));
        }
        if (only != null && (only < 0 || only >= shards)) {
            throw new WrongUsage("--only takes a number from 0 to " + (shards - 1));
        }
        return new ClusterShape(shards, (int) count, layers, contents, uneven, hashed);
    }
}
