package cutline.inspect;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import cutline.archive.ArchiveView;
import cutline.archive.AwaitedBase;
import cutline.archive.Base;
import cutline.archive.Coverage;
import cutline.archive.Epoch;
import cutline.archive.Fill;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Layer;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Parallel;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.store.MissingObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Reads every stored object that some times need, and says of each bad one which of those times it spoils. */
public final class ObjectCheck {
    private static final int RUNS_AT_ONCE = 4;
    private static final int GROUPS_AT_ONCE = 4;

    private final SlotSet sound = new SlotSet();
    private final AtomicLong soundBytes = new AtomicLong();
    private final BiConsumer<Long, Long> onProgress;

    public record Damage(String object, String group, String problem, List<Span> times) {}

    private record Needed(RunRef run, String group, RangeSet<ClusterTime> times) {}

    /** After a restore by files, {@code times} are also folded from what {@code group} held {@code at} an earlier one. */
    private record SourceUse(Group group, ClusterTime at, RangeSet<ClusterTime> times) {}

    /** {@code onProgress} is told the stored bytes done and in all. */
    public ObjectCheck(BiConsumer<Long, Long> onProgress) {
        this.onProgress = onProgress;
    }

    /** A second call, with a newer view, reads only what has not been found sound. */
    public List<Damage> check(ArchiveView view, List<Span> times) {
        List<Damage> damage = Collections.synchronizedList(new ArrayList<>());
        List<SourceUse> sources = sourceUses(view, times);
        // The runs of a large cluster do not fit in memory together, so each group's are listed twice.
        long total = soundBytes.get()
                + Parallel.map(
                                GROUPS_AT_ONCE,
                                view.groups(),
                                group -> RunRef.storedBytes(Lists.transform(
                                        unchecked(group, times, sources, new ArrayList<>()), Needed::run)))
                        .stream()
                        .mapToLong(Long::longValue)
                        .sum();
        RunReader reader = new RunReader(view.store());
        Parallel.forEach(
                GROUPS_AT_ONCE,
                view.groups(),
                group -> Parallel.forEach(
                        RUNS_AT_ONCE,
                        unchecked(group, times, sources, damage),
                        each -> read(each.group(), each.times(), damage, () -> {
                            reader.check(each.run());
                            sound.add(each.run().object());
                            onProgress.accept(soundBytes.addAndGet(each.run().storedBytes()), total);
                            return List.of();
                        })));
        return damage.stream().sorted(Comparator.comparing(Damage::object)).toList();
    }

    public long soundRuns() {
        return sound.size();
    }

    public long soundBytes() {
        return soundBytes.get();
    }

    private List<Needed> unchecked(GroupView group, List<Span> times, List<SourceUse> sources, List<Damage> damage) {
        List<SourceUse> own = sources.stream()
                .filter(use -> use.group().equals(group.group()))
                .toList();
        return new Plan(group, uses(group, times), own, damage)
                .runs().stream()
                        .filter(each -> !sound.contains(each.run().object()))
                        .toList();
    }

    private static List<SourceUse> sourceUses(ArchiveView view, List<Span> times) {
        List<SourceUse> found = new ArrayList<>();
        RunReader reader = new RunReader(view.store());
        for (AwaitedBase awaited : AwaitedBase.in(view.ledger())) {
            GroupView filled = view.group(awaited.group()).orElse(null);
            if (filled == null || awaited.kind() != AwaitedBase.Kind.SOURCE) {
                continue;
            }
            for (Fill.Logged logged : readableFills(filled, awaited, reader)) {
                RangeSet<ClusterTime> needing = TreeRangeSet.create();
                ClusterTime first = awaited.cleanAt(view.ledger()).orElse(logged.at());
                uses(filled, times).forEach((base, its) -> {
                    if (base.from().isBefore(logged.at())) {
                        needing.addAll(its.subRangeSet(Range.atLeast(first)));
                    }
                });
                logged.fill().groups().forEach(group -> found.add(new SourceUse(group, awaited.time(), needing)));
            }
        }
        return found.stream().distinct().toList();
    }

    /** If the group's own log cannot be read, its check says so. */
    private static List<Fill.Logged> readableFills(GroupView group, AwaitedBase awaited, RunReader reader) {
        try {
            return Fill.Logged.in(group, awaited.operation(), awaited.time(), reader);
        } catch (Damaged | MissingObject unreadable) {
            return List.of();
        }
    }

    /** For each base, those of {@code times} that would be folded from it. */
    private static Map<Base, RangeSet<ClusterTime>> uses(GroupView group, List<Span> times) {
        Coverage coverage = group.coverage();
        Map<Base, RangeSet<ClusterTime>> uses = new LinkedHashMap<>();
        List<Span> logged = new ArrayList<>();
        for (Span span : times) {
            group.keptBaseAt(span.from())
                    .ifPresentOrElse(
                            base -> uses.put(
                                    base,
                                    TreeRangeSet.create(List.of(Range.closedOpen(
                                            span.from(), span.from().next())))),
                            () -> logged.add(span));
        }
        for (Epoch epoch : coverage.epochs()) {
            RangeSet<ClusterTime> left = TreeRangeSet.create();
            logged.forEach(
                    span -> left.add(Range.closedOpen(span.from(), span.to().next())));
            left.remove(Range.atLeast(epoch.settled().next()));
            for (Base base : coverage.basesIn(epoch).reversed()) {
                Base chosen = coverage.baseFor(base.time()).orElse(base);
                RangeSet<ClusterTime> its = TreeRangeSet.create(left.subRangeSet(Range.atLeast(base.time())));
                left.removeAll(its);
                if (!its.isEmpty()) {
                    uses.put(chosen, its);
                }
            }
        }
        return uses;
    }

    private static List<RunRef> read(
            String group, RangeSet<ClusterTime> times, List<Damage> damage, Supplier<List<RunRef>> reading) {
        try {
            return times.isEmpty() ? List.of() : reading.get();
        } catch (Damaged e) {
            damage.add(new Damage(e.key(), group, String.valueOf(e.getMessage()), Span.allOf(times)));
        } catch (MissingObject e) {
            damage.add(new Damage(e.key(), group, String.valueOf(e.getMessage()), Span.allOf(times)));
        }
        return List.of();
    }

    /** Lists one group's runs, reading the manifests and links that name them. */
    private record Plan(
            GroupView group, Map<Base, RangeSet<ClusterTime>> uses, List<SourceUse> sources, List<Damage> damage) {
        List<Needed> runs() {
            String name = group.group().name();
            List<Needed> needed = new ArrayList<>();
            Map<Base, RangeSet<ClusterTime>> bases = new LinkedHashMap<>();
            uses.forEach((base, times) -> bases.put(base, TreeRangeSet.create(times)));
            sources.forEach(source -> group.keptBaseAt(source.at())
                    .or(() -> group.coverage().baseFor(source.at()))
                    .ifPresent(base -> bases.computeIfAbsent(base, _ -> TreeRangeSet.create())
                            .addAll(source.times())));
            bases.forEach((base, times) -> read(name, times, damage, () -> group.runsOf(base.manifest()))
                    .forEach(run -> needed.add(new Needed(run, name, times))));
            List<RunRef> log = new ArrayList<>();
            for (Layer layer : group.layers().layers()) {
                log.addAll(read(
                        name, needing(layer.oldest(), layer.newest()), damage, () -> group.runsOf(layer.manifest())));
            }
            log.addAll(group.unmergedSlices());
            log.forEach(run -> needed.add(new Needed(run, name, needing(run.oldest(), run.newest()))));
            needed.removeIf(each -> each.times().isEmpty());
            return needed;
        }

        /** The times whose fold reads changes from {@code oldest} to {@code newest}. */
        private RangeSet<ClusterTime> needing(ClusterTime oldest, ClusterTime newest) {
            RangeSet<ClusterTime> needing = TreeRangeSet.create();
            uses.forEach((base, times) -> {
                if (newest.isAfter(base.from())
                        && group.keptBaseAt(base.time()).filter(base::equals).isEmpty()) {
                    needing.addAll(times.subRangeSet(Range.atLeast(oldest)));
                }
            });
            for (SourceUse source : sources) {
                if (!oldest.isAfter(source.at())
                        && group.coverage()
                                .baseFor(source.at())
                                .filter(base -> newest.isAfter(base.from()))
                                .isPresent()) {
                    needing.addAll(source.times());
                }
            }
            return needing;
        }
    }
}
