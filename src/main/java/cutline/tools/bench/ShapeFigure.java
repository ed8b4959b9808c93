package cutline.tools.bench;

import cutline.base.Units;
import cutline.cli.output.Json;
import cutline.tools.shapes.DataShape;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/**
 * The figures of one checked restore of a shape of data. Processor time is for one member of each group, without its agent's compilers.
 *
 * @param count of the shape's documents, updates, collections or ranges
 * @param bytes of the documents that were restored, or that were written if most are gone
 * @param entries in all indexes, for each document
 * @param blockedSeconds the restore's own upper limit for how long it blocked writes
 */
record ShapeFigure(
        DataShape shape,
        int count,
        long bytes,
        double entries,
        double cutlineCoreSeconds,
        double serverCoreSeconds,
        long fetchedBytes,
        long storedBytes,
        int serverBuilds,
        long forecastSeconds,
        double seconds,
        long blockedSeconds) {
    BsonDocument toJson() {
        // spotless:off
        return Json.object(
                "shape", shape.toString(),
                "count", count,
                "bytes", bytes,
                "entries", entries,
                "cutlineCoreSeconds", cutlineCoreSeconds,
                "serverCoreSeconds", serverCoreSeconds,
                "fetchedBytes", fetchedBytes,
                "storedBytes", storedBytes,
                "serverBuilds", serverBuilds,
                "forecastSeconds", forecastSeconds,
                "seconds", seconds,
                "blockedSeconds", blockedSeconds);
        // spotless:on
    }

    /** In Markdown. The comparisons need {@link DataShape#EMPTY}, and those by the byte {@link DataShape#PLAIN} too. */
    static String table(List<ShapeFigure> all) {
        return """
                | Shape | Size | Index entries a document | core-s: Cutline, servers | Beyond `empty` | Fetched of stored, MB \
                | Indexes that the server built | Forecast, result, s | Blocked, under, s |
                |---|---|---|---|---|---|---|---|---|
                """ + all.stream().map(figure -> figure.row(all)).collect(Collectors.joining("\n"));
    }

    String row(List<ShapeFigure> all) {
        return "| `%s` | %s | %.0f | %.1f, %.1f | %s | %.0f of %.0f | %d | %d, %.1f | %d |"
                .formatted(
                        shape,
                        shape.unit() == DataShape.Unit.BYTES ? Units.bytes(bytes) : "%,d".formatted(count),
                        entries,
                        cutlineCoreSeconds,
                        serverCoreSeconds,
                        of(DataShape.EMPTY, all)
                                .flatMap(empty -> against(empty, all))
                                .orElse(""),
                        fetchedBytes / 1e6,
                        storedBytes / 1e6,
                        serverBuilds,
                        forecastSeconds,
                        seconds,
                        blockedSeconds);
    }

    private Optional<String> against(ShapeFigure empty, List<ShapeFigure> all) {
        if (shape == DataShape.EMPTY) {
            return Optional.empty();
        }
        return switch (shape.unit()) {
            case BYTES -> of(DataShape.PLAIN, all).map(twin -> times(twin, empty));
            case UPDATES -> Optional.of("%.0f core-µs each".formatted(1e6 * costOfOne(empty)));
            case TABLES -> Optional.of("%.1f core-ms each".formatted(1e3 * costOfOne(empty)));
        };
    }

    private String times(ShapeFigure twin, ShapeFigure empty) {
        return "%.1f times plain".formatted(costOfOne(empty) / twin.costOfOne(empty));
    }

    private double costOfOne(ShapeFigure empty) {
        double own = cutlineCoreSeconds + serverCoreSeconds - empty.cutlineCoreSeconds - empty.serverCoreSeconds;
        return own / (shape.unit() == DataShape.Unit.BYTES ? bytes : count);
    }

    private static Optional<ShapeFigure> of(DataShape shape, List<ShapeFigure> all) {
        return all.stream().filter(figure -> figure.shape == shape).findFirst();
    }
}
