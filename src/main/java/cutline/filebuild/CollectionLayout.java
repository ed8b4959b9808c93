package cutline.filebuild;

import cutline.index.IndexSpec;
import cutline.wiredtiger.Compressor;
import cutline.wiredtiger.TableFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The tables that one collection is built as, which builders and receivers number alike.
 *
 * @param tables the records, then each index, and last any in which a capped collection's documents wait to be put in order
 */
record CollectionLayout(SourceCollection source, String compressor, List<IndexSpec> specs, List<Table> tables) {
    static final int RECORDS = 0;

    /**
     * @param isUnique whether two entries with equal fields are a duplicate key
     * @param getsRepeats whether it may be given an entry several times, as a wildcard index is
     * @param comesInOrder whether it is given batches. Otherwise it is given sorted runs
     */
    record Table(
            String file,
            TableFormat format,
            boolean holdsRecords,
            boolean isUnique,
            boolean getsRepeats,
            boolean comesInOrder) {}

    /** The stretches of two shards overlap, and given documents come in any order. */
    static boolean comeInIdOrder(int parts, boolean sortsRecords) {
        return parts == 1 && !sortsRecords;
    }

    /** The store's order knows no collation. */
    static boolean hasIdOrder(IndexSpec spec) {
        return spec.isId() && !spec.isCollated();
    }

    /** @param usualCompressor for a collection that names none */
    static CollectionLayout of(SourceCollection source, String usualCompressor) {
        CollectionRequest request = source.request();
        String compressor = Objects.requireNonNullElse(request.compressor(), usualCompressor);
        List<IndexSpec> specs = request.indexes().stream().map(IndexSpec::of).toList();
        boolean inIdOrder = comeInIdOrder(source.parts().size(), source.sortsRecords());
        List<Table> tables = new ArrayList<>();
        tables.add(ofRecords(fileOf(source, ""), compressor, inIdOrder || !request.isClustered()));
        for (int index = 0; index < specs.size(); index++) {
            IndexSpec spec = specs.get(index);
            boolean inOrder = inIdOrder && hasIdOrder(spec);
            tables.add(new Table(
                    fileOf(source, "-index-" + index),
                    TableFormat.INDEX,
                    false,
                    spec.isUnique() || spec.isId(),
                    spec.isWildcard(),
                    inOrder));
        }
        if (request.keepsInsertionOrder()) {
            tables.add(ofRecords(fileOf(source, "-unordered"), compressor, false));
        }
        return new CollectionLayout(source, compressor, specs, tables);
    }

    static int ofIndex(int index) {
        return index + 1;
    }

    CollectionRequest request() {
        return source.request();
    }

    /** Without its index on {@code _id} a collection is of no use, so that takes every table with it. */
    List<Integer> lostWith(int index) {
        return specs.get(index).isId()
                ? IntStream.range(0, tables.size()).boxed().toList()
                : List.of(ofIndex(index));
    }

    /** What stands for the records of a collection that has been given up. */
    Table emptyRecords() {
        return ofRecords(fileOf(source, "-empty"), compressor, true);
    }

    private static Table ofRecords(String file, String compressor, boolean comesInOrder) {
        return new Table(file, TableFormat.records(Compressor.named(compressor)), true, true, false, comesInOrder);
    }

    private static String fileOf(SourceCollection source, String suffix) {
        return "collection-" + source.number() + suffix + ".wt";
    }
}
