package cutline.filebuild;

import com.google.common.collect.Lists;
import cutline.base.Parallel;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt.Part;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Portions.Portion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Cuts a build into stretches, and deals out each collection's record ids among them. See journal/stretches.md. */
record StretchPlanner(ClusterAt cluster, long stretchBytes) {
    private static final int MOST_PIECES_A_STRETCH = 8;
    /** So that members can divide a small build evenly, and repeating one stretch is a small part of it. */
    private static final int STRETCHES_OF_SMALL_BUILD = 48;
    /** The runs and blocks of a store are too coarse to tell how many documents a smaller one has. */
    private static final long LEAST_STRETCH_BYTES = 32 << 20;
    /** A member must have all the tables of a bundle open at once, whatever its limit on open files. */
    private static final int TABLES_A_BUNDLE = 32;
    /** Threads leave some ids unused. */
    private static final double IDS_A_DOCUMENT = 1.25;

    private static final int LEAST_IDS = 1024;
    private static final int READS_AT_ONCE = 16;

    /** Some of one collection's documents on one shard. */
    private record Cut(String shard, KeyRange keys, long bytes, PlannedStretch.Share share) {}

    static BuildPlan plan(ClusterAt cluster, long pieceBytes, List<SourceCollection> sources) {
        long bytes =
                sources.stream().mapToLong(SourceCollection::estimatedBytes).sum();
        long most = MOST_PIECES_A_STRETCH * pieceBytes;
        long even = Math.max(LEAST_STRETCH_BYTES, bytes / STRETCHES_OF_SMALL_BUILD / pieceBytes * pieceBytes);
        return new StretchPlanner(cluster, Math.min(most, even)).plan(sources);
    }

    private BuildPlan plan(List<SourceCollection> sources) {
        List<List<Cut>> cuts = Parallel.map(READS_AT_ONCE, sources, this::cut);
        List<List<SourceCollection>> bundles = bundles(sources, cuts);
        Map<String, List<List<Cut>>> byShard = new TreeMap<>();
        for (List<SourceCollection> bundle : bundles) {
            bundle.stream()
                    .flatMap(source -> cuts.get(source.number()).stream())
                    .collect(Collectors.groupingBy(Cut::shard))
                    .forEach((shard, some) -> byShard.computeIfAbsent(shard, _ -> new ArrayList<>())
                            .addAll(Lists.partition(some, bundle.size() == 1 ? 1 : some.size())));
        }
        List<PlannedStretch> stretches = new ArrayList<>();
        byShard.values().stream().flatMap(List::stream).forEach(some -> stretches.add(join(stretches.size(), some)));
        for (SourceCollection source : sources) {
            if (source.stored() == null) {
                List<PlannedStretch.Share> share =
                        List.of(new PlannedStretch.Share(source.number(), RecordIds.from(1)));
                stretches.add(new PlannedStretch(
                        stretches.size(), null, source.firstKey().bytes(), null, source.estimatedBytes(), share));
            }
        }
        return new BuildPlan(
                bundles.stream()
                        .map(bundle -> new BuildPlan.Bundle(
                                bundle.stream().map(SourceCollection::number).toList()))
                        .toList(),
                stretches);
    }

    /** Neighbours in the store, so that they share requests. One that has been cut on some shard stays alone. */
    private List<List<SourceCollection>> bundles(List<SourceCollection> sources, List<List<Cut>> cuts) {
        List<List<SourceCollection>> bundles = new ArrayList<>();
        boolean isFull = true;
        int tables = 0;
        long bytes = 0;
        for (SourceCollection source : sources.stream()
                .sorted(Comparator.comparing(SourceCollection::firstKey))
                .toList()) {
            boolean isCut = cuts.get(source.number()).size() > source.parts().size();
            if (isFull || isCut || bytes + source.estimatedBytes() > stretchBytes()) {
                bundles.add(new ArrayList<>());
                tables = 0;
                bytes = 0;
            }
            bundles.getLast().add(source);
            tables += 1 + source.request().indexes().size();
            bytes += source.estimatedBytes();
            isFull = isCut || tables >= TABLES_A_BUNDLE;
        }
        return bundles;
    }

    private List<Cut> cut(SourceCollection source) {
        if (source.parts().size() == 1 && source.estimatedBytes() <= stretchBytes()) {
            Part only = source.parts().getFirst();
            PlannedStretch.Share share = new PlannedStretch.Share(source.number(), RecordIds.from(1));
            return List.of(new Cut(only.shard(), KeyRange.of(only.uuid()), source.estimatedBytes(), share));
        }
        List<Map.Entry<String, Portion>> portions = source.parts().stream()
                .sorted(Comparator.comparing(Part::shard))
                .flatMap(part -> cluster.group(part).portions(part.uuid(), stretchBytes()).stream()
                        .map(portion -> Map.entry(part.shard(), portion)))
                .toList();
        List<Long> counts = idCounts(portions.stream().map(Map.Entry::getValue).toList());
        long stride = counts.stream().mapToLong(Long::longValue).sum();
        List<Cut> cuts = new ArrayList<>();
        long first = 1;
        for (Map.Entry<String, Portion> each : portions) {
            RecordIds ids = new RecordIds(first, counts.get(cuts.size()), stride);
            Portion portion = each.getValue();
            cuts.add(new Cut(
                    each.getKey(), portion.range(), portion.bytes(), new PlannedStretch.Share(source.number(), ids)));
            first += ids.count();
        }
        return cuts;
    }

    /** None gets far fewer than the others, as each time that it ran out would widen the collection's ids by all of theirs. */
    private static List<Long> idCounts(List<Portion> portions) {
        double mean = portions.stream().mapToLong(Portion::documents).average().orElse(0);
        return portions.stream()
                .map(portion ->
                        Math.max(LEAST_IDS, (long) (IDS_A_DOCUMENT * Math.max((double) portion.documents(), mean / 2))))
                .toList();
    }

    private static PlannedStretch join(int number, List<Cut> cuts) {
        Key to = cuts.getLast().keys().to();
        return new PlannedStretch(
                number,
                cuts.getFirst().shard(),
                cuts.getFirst().keys().from().bytes(),
                to == null ? null : to.bytes(),
                cuts.stream().mapToLong(Cut::bytes).sum(),
                cuts.stream().map(Cut::share).toList());
    }
}
