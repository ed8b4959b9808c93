package cutline.filebuild;

import com.google.common.collect.Sets;
import cutline.base.Parallel;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.DocumentSample;
import cutline.past.DocumentSample.Found;
import cutline.past.DocumentSample.Spot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * How much free disk a restore needs on each member of one group, at its fullest. All its collections are judged by one
 * {@link DocumentSample}. See journal/bounded-samples.md.
 */
public final class DiskNeed {
    /** What a build leaves free for the member. */
    static final long RESERVED_BYTES = 256 << 20;

    /** What writes through the server leave free. They stop there. */
    public static final long RESERVED_BY_A_LOAD = 1L << 30;

    /** Fewer are written before anyone looks at the disk. */
    private static final long NOTABLE_WRITES_BYTES = 32 << 20;

    /** The server takes a checkpoint, and so frees its journal, at this size. */
    private static final long MOST_JOURNAL_BYTES = 2L << 30;

    /** A rewind's documents are not sampled. */
    private static final double USUAL_COMPRESSION = 0.5;

    /** With this many times the room that uncompressed documents and usual indexes would take, no sample is needed. */
    private static final int AMPLE = 8;

    /** An update that fills an indexed field in adds about this many times what as many bytes of documents take. */
    private static final double ROOM_FOR_UPDATES = 2;

    private static final int SPOTS = 24;
    /** Under many large layers, folding a spot fetches an index of each. Then a third of the spots must do. */
    private static final long MOST_FOLDING_BYTES = 8 << 20;

    private static final double MOSTLY_DEAD = 0.25;
    private static final int FOLDED_BYTES_EACH = 64 << 10;
    private static final int FOLDS_AT_ONCE = 4;
    private static final int EMPTY_TABLE_BYTES = 16 << 10;

    private final ClusterAt cluster;
    private final List<Table> tables;
    private final Logging logging;
    private final Map<DocumentSample.Source, Table> bySource = new LinkedHashMap<>();
    private final DocumentSample sample;

    /**
     * What the group gets of one collection.
     *
     * @param indexes all of them, whoever builds them
     * @param compressor null for the member's own, which is taken to be snappy
     * @param sortsRecords whether its records pass through spill files
     * @param loaded whether its documents pass through the server, and so through the oplog
     */
    public record Table(
            CollectionAt stored,
            List<Part> parts,
            List<BsonDocument> indexes,
            @Nullable String compressor,
            boolean sortsRecords,
            boolean loaded) {}

    /**
     * @param oplogRoomBytes by how much the oplog may still grow, before compression
     * @param rewrittenBytes of the documents that a rewind puts back in place
     */
    public record Logging(long oplogRoomBytes, long rewrittenBytes) {}

    /** @param logged the bytes that pass through the oplog, which come to {@code loggedOnDisk} */
    private record Need(double files, double spill, double logged, double loggedOnDisk) {}

    /** @param spots how many were looked at, some of which may have been other collections' */
    private record Folding(List<Found> found, int spots) {}

    public DiskNeed(ClusterAt cluster, List<Table> tables, Logging logging) {
        this.cluster = cluster;
        this.tables = tables;
        this.logging = logging;
        for (Table table : tables) {
            table.parts().forEach(part -> bySource.put(new DocumentSample.Source(table.stored(), part), table));
        }
        this.sample = new DocumentSample(cluster, List.copyOf(bySource.keySet()));
    }

    /** The same as {@link #against}, for a build and nothing else. */
    public static long estimate(ClusterAt cluster, List<CollectionRequest> requests, long freeBytes) {
        List<Table> tables = SourceCollection.allOf(requests, cluster).stream()
                .filter(source -> source.stored() != null)
                .map(source -> new Table(
                        Objects.requireNonNull(source.stored()),
                        source.parts(),
                        source.request().indexes(),
                        source.request().compressor(),
                        source.sortsRecords(),
                        false))
                .toList();
        return new DiskNeed(cluster, tables, new Logging(0, 0)).against(freeBytes);
    }

    /** What has to be read, before compression, with all that is dead. */
    public long storedBytes() {
        return sample.storedBytes();
    }

    /**
     * With the reserve. It looks only as closely as it must to say whether that fits in {@code freeBytes}. An answer above
     * that refuses the restore, so it rests on folded documents, and counts none that are dead.
     */
    public long against(long freeBytes) {
        long usual = withReserve(tables.stream()
                .max(Comparator.comparingInt(table -> table.indexes().size()))
                .map(table -> need(table, (double) storedBytes(), DiskShares.usual(table)))
                .stream()
                .toList());
        if (usual <= freeBytes / AMPLE) {
            return usual;
        }
        List<Optional<Spot>> spots = sample.spots(SPOTS);
        List<Found> stored = stored(spots);
        return withReserve(needs(stored, SPOTS, ROOM_FOR_UPDATES)) <= freeBytes
                ? withReserve(needs(stored, SPOTS, 1))
                : withReserve(live(spots));
    }

    /** Without the reserve, for a person to read. Only folding tells the updates that add to a document from those that do not. */
    public long likely() {
        List<Need> needs = live(sample.spots(SPOTS));
        return lasting(needs) + spill(needs);
    }

    private static List<Found> stored(List<Optional<Spot>> spots) {
        return spots.stream().flatMap(Optional::stream).map(Spot::stored).toList();
    }

    private static boolean isCheapToFold(List<Optional<Spot>> spots) {
        return DocumentSample.bytesToFold(
                        spots.stream().flatMap(Optional::stream).toList())
                <= MOST_FOLDING_BYTES;
    }

    /** A queue's log can draw nearly every spot away from the collections that matter. Those then get a sample of their own. */
    private List<Need> live(List<Optional<Spot>> spots) {
        Folding all = fold(spots);
        Set<Table> dead = Sets.newIdentityHashSet();
        byTable(all.found()).forEach((table, its) -> {
            if (its.stream().mapToDouble(Found::share).sum() < MOSTLY_DEAD * its.size()) {
                dead.add(table);
            }
        });
        List<Found> inDead = all.found().stream()
                .filter(each -> dead.contains(tableOf(each)))
                .toList();
        List<Table> others =
                tables.stream().filter(table -> !dead.contains(table)).toList();
        if (others.isEmpty() || inDead.size() <= all.spots() / 2) {
            return needs(all.found(), all.spots(), 1);
        }
        DiskNeed rest = new DiskNeed(cluster, others, logging);
        Folding again = rest.fold(rest.sample.spots(SPOTS));
        return Stream.concat(
                        needs(inDead, all.spots(), 1).stream(), rest.needs(again.found(), again.spots(), 1).stream())
                .toList();
    }

    private Folding fold(List<Optional<Spot>> spots) {
        int step = isCheapToFold(spots) ? 1 : 3;
        // So that the few have as large a share of updates as all.
        List<Optional<Spot>> byUpdates = spots.stream()
                .sorted(Comparator.comparingDouble(
                        spot -> spot.map(each -> each.stored().updates()).orElse(0.0)))
                .toList();
        List<Spot> chosen = IntStream.range(0, spots.size())
                .filter(number -> number % step == step / 2)
                .mapToObj(byUpdates::get)
                .flatMap(Optional::stream)
                .toList();
        return new Folding(Parallel.map(FOLDS_AT_ONCE, chosen, DiskNeed::folded), SPOTS / step);
    }

    /** Documents that are too large to fold for a sample compress much as their stored versions do. */
    private static Found folded(Spot spot) {
        Found found = spot.folded(FOLDED_BYTES_EACH);
        return found.documents().isEmpty() && found.share() > 0
                ? new Found(found.source(), spot.stored().documents(), found.share(), 0)
                : found;
    }

    /** A collection that a spot fell in stands for the small ones around it too. */
    private List<Need> needs(List<Found> found, int spots, double weightOfUpdates) {
        List<Need> needs = new ArrayList<>();
        byTable(found).forEach((table, its) -> {
            double share = its.stream()
                    .mapToDouble(each -> each.share() + weightOfUpdates * each.updates())
                    .sum();
            List<byte[]> documents = its.stream()
                    .flatMap(each -> each.documents().stream())
                    .map(Folded::bytes)
                    .toList();
            needs.add(need(table, share * storedBytes() / spots, DiskShares.of(table, documents)));
        });
        return needs;
    }

    private Map<Table, List<Found>> byTable(List<Found> found) {
        return found.stream().collect(Collectors.groupingBy(this::tableOf, IdentityHashMap::new, Collectors.toList()));
    }

    private Table tableOf(Found found) {
        return Objects.requireNonNull(bySource.get(found.source()));
    }

    private static Need need(Table table, double bytes, DiskShares shares) {
        double logged = table.loaded() ? bytes : 0;
        return new Need(
                bytes * (shares.records() + shares.indexes()),
                bytes * (shares.unsorted() + (table.sortsRecords() ? 1 : 0)),
                logged,
                logged * shares.records());
    }

    /** A server sorts its index entries after the last insert, and so may take the reserve of a load for that. */
    private long withReserve(List<Need> needs) {
        long reserve = logged(needs) < NOTABLE_WRITES_BYTES ? 0 : RESERVED_BY_A_LOAD;
        boolean builds = tables.stream().anyMatch(table -> !table.loaded());
        return lasting(needs) + Math.max(reserve, spill(needs) + (builds ? RESERVED_BYTES : 0));
    }

    private double logged(List<Need> needs) {
        return logging.rewrittenBytes()
                + needs.stream().mapToDouble(Need::logged).sum();
    }

    /** The files, and the growth of the oplog and the journal. */
    private long lasting(List<Need> needs) {
        long empty = tables.stream()
                .mapToLong(table -> EMPTY_TABLE_BYTES * (1L + table.indexes().size()))
                .sum();
        double loggedOnDisk = USUAL_COMPRESSION * logging.rewrittenBytes()
                + needs.stream().mapToDouble(Need::loggedOnDisk).sum();
        double oplog = loggedOnDisk * Math.min(1, logging.oplogRoomBytes() / Math.max(1, logged(needs)));
        double journal = Math.min(MOST_JOURNAL_BYTES, loggedOnDisk / 2);
        return empty + (long) (needs.stream().mapToDouble(Need::files).sum() + oplog + journal);
    }

    /** Spill files are deleted batch by batch. */
    private static long spill(List<Need> needs) {
        return (long) Math.min(
                needs.stream().mapToDouble(Need::spill).sum(),
                needs.stream().mapToDouble(Need::spill).max().orElse(0) + FileBuild.BATCH_BYTES);
    }
}
