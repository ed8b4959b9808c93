package cutline.filebuild.share;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * When each stretch that a member lacks would arrive if it only pulled, and so which it had better build. One rule covers a peer
 * that is dead, slow to build or slow to reach: take stretches from the end that would arrive last, for as long as building all
 * that was taken is sooner.
 */
public final class Outlook {
    /** A new reader of the store takes about this long to get going. */
    private static final double START_SECONDS = 0.3;
    /** Rates are rough, and a peer has already fetched some of what is taken from it. */
    private static final double MARGIN = 1.25;

    private static final double NEVER = Double.POSITIVE_INFINITY;

    private final long[] weights;
    private final BitSet missing;
    private final Own own;
    private final double[] arrivals;

    /**
     * @param queued what it means to build. It pulls these last
     * @param openWeight what it has begun and has yet to do
     */
    public record Own(double rate, BitSet queued, long openWeight) {}

    /**
     * A peer in reach.
     *
     * @param linkRate the weight that comes from it in a second
     * @param pulling the weight that is still to come of each stretch that is on its way
     * @param refused stretches that it failed to deliver
     */
    public record Source(Bulletin bulletin, double linkRate, Map<Integer, Long> pulling, BitSet refused) {
        /** It will be asked for none of the plan's {@code stretches} but those that are on their way. */
        public Source withNoMore(int stretches) {
            BitSet unasked = new BitSet();
            unasked.set(0, stretches);
            pulling.keySet().forEach(unasked::clear);
            return new Source(bulletin, linkRate, pulling, unasked);
        }
    }

    private Outlook(long[] weights, BitSet missing, Own own, List<Source> sources, boolean countsQueues) {
        this.weights = weights;
        this.missing = missing;
        this.own = own;
        this.arrivals = arrivals(sources.stream()
                .map(source -> new Link(source, builtAt(source, countsQueues)))
                .toList());
    }

    /** @param weights of every stretch in the plan */
    public static Outlook of(long[] weights, BitSet missing, Own own, List<Source> sources) {
        return new Outlook(weights, missing, own, sources, true);
    }

    /** For a stretch whose turn has come. It goes to whoever begins it first, so what peers only mean to build does not count. */
    public static boolean isWorthBeginning(int stretch, long[] weights, BitSet missing, Own own, List<Source> sources) {
        return new Outlook(weights, missing, own, sources, false).isSooner(stretch, weights[stretch]);
    }

    /** Each member's first share of {@code stretches}: neighbours in the plan, of about equal weight. */
    public static BitSet homeOf(int member, int members, BitSet stretches, long[] weights) {
        double total = stretches.stream().mapToLong(number -> weights[number]).sum();
        BitSet home = new BitSet();
        long before = 0;
        for (int number : stretches.stream().toArray()) {
            home.set(number, (int) (((double) before + (double) weights[number] / 2) / total * members) == member);
            before += weights[number];
        }
        return home;
    }

    /** What to build next, in the plan's order. It is empty if pulling is sooner. */
    public BitSet next(BitSet home) {
        BitSet taken = new BitSet();
        home.stream()
                .filter(number -> missing.get(number) && arrivals[number] == NEVER)
                .forEach(taken::set);
        if (!taken.isEmpty()) {
            return taken;
        }
        int last = missing.stream()
                .reduce((latest, number) -> arrivals[number] >= arrivals[latest] ? number : latest)
                .orElse(-1);
        long weight = 0;
        for (int number = last; number >= 0; number = missing.previousSetBit(number - 1)) {
            weight += weights[number];
            if (!isSooner(number, weight)) {
                break;
            }
            taken.set(number);
        }
        return taken;
    }

    private boolean isSooner(int stretch, long weight) {
        return START_SECONDS + MARGIN * (double) (own.openWeight + weight) / own.rate < arrivals[stretch];
    }

    /** In seconds from now, for each stretch of the plan. */
    private double[] builtAt(Source source, boolean countsQueue) {
        Bulletin bulletin = source.bulletin;
        double[] times = new double[weights.length];
        Arrays.fill(times, NEVER);
        double openDone = (double) bulletin.openWeight() / bulletin.rate();
        double weight = (double) (bulletin.openWeight() + bulletin.owedWeight());
        for (int number : BitSet.valueOf(bulletin.queued()).stream().toArray()) {
            weight += (double) weights[number];
            times[number] = countsQueue ? weight / bulletin.rate() : NEVER;
        }
        BitSet.valueOf(bulletin.open()).stream().forEach(number -> times[number] = openDone);
        BitSet.valueOf(bulletin.offered()).stream().forEach(number -> times[number] = 0);
        source.refused.stream().forEach(number -> times[number] = NEVER);
        return times;
    }

    /** Plays the pulls through, each from the peer that would deliver it first. */
    private double[] arrivals(List<Link> links) {
        double[] times = new double[weights.length];
        Arrays.fill(times, NEVER);
        BitSet unasked = (BitSet) missing.clone();
        for (Link link : links) {
            for (int number : link.source.pulling.keySet()) {
                times[number] = Math.min(times[number], link.arrivalOf(number, 0));
                unasked.clear(number);
            }
        }
        List<Integer> order = new ArrayList<>(unasked.stream().boxed().toList());
        double[] firstBuilt = new double[weights.length];
        order.forEach(number -> firstBuilt[number] =
                links.stream().mapToDouble(link -> link.builtAt[number]).min().orElse(NEVER));
        order.sort(Comparator.<Integer, Boolean>comparing(own.queued::get)
                .thenComparingDouble(number -> firstBuilt[number]));
        for (int number : order) {
            links.stream()
                    .filter(link -> link.builtAt[number] < NEVER)
                    .min(Comparator.comparingDouble(link -> link.arrivalOf(number, weights[number])))
                    .ifPresent(link -> {
                        times[number] = link.arrivalOf(number, weights[number]);
                        link.load += weights[number];
                    });
        }
        return times;
    }

    private static final class Link {
        private final Source source;
        private final double[] builtAt;
        private long load;

        Link(Source source, double[] builtAt) {
            this.source = source;
            this.builtAt = builtAt;
            this.load =
                    source.pulling.values().stream().mapToLong(Long::longValue).sum();
        }

        double arrivalOf(int stretch, long addedLoad) {
            return Math.max(builtAt[stretch], (double) (load + addedLoad) / source.linkRate);
        }
    }
}
