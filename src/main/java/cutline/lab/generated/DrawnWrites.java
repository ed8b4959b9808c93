package cutline.lab.generated;

import cutline.base.ClusterTime;
import cutline.lab.load.ShipmentDocuments;
import cutline.run.Version.Kind;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The writes to one collection's numbered documents, drawn an hour at a time, and where they have left each document. Half the
 * updates go to scattered hot documents and half to recent ones, both by Zipf's law.
 */
final class DrawnWrites {
    static final ClusterTime START = ClusterTime.of(1_790_000_000, 1);

    private static final double WRITES_PER_DOCUMENT_AND_HOUR = 0.018;
    private static final long SCATTER = 2_147_483_659L;

    private final SplittableRandom random;
    private final StoreShape.Mix mix;
    private final int documents;
    private final int hourly;
    /** By document: how often it has been written whole, and updated since. */
    private final int[] generations;

    private final int[] revisions;
    private final BitSet deleted = new BitSet();
    private int count;
    private int hours;

    record Write(int number, ClusterTime time, Kind kind, int generation, int revision) {}

    /** Columns, as an hour of a full shard has 13 million writes. */
    final class Hour {
        private final int number = hours++;
        /** Each is a document's number, and then the write's place in the hour. */
        private final long[] order = new long[hourly];

        private final Kind[] kinds = new Kind[hourly];
        private final int[] generationsThen = new int[hourly];
        private final int[] revisionsThen = new int[hourly];
        private int size;
        private long deletes;

        int number() {
            return number;
        }

        ClusterTime oldest() {
            return timeOf(0);
        }

        ClusterTime newest() {
            return timeOf(size - 1);
        }

        long deletes() {
            return deletes;
        }

        /** By the documents' numbers, and then by time. */
        Stream<Write> writes() {
            Arrays.sort(order, 0, size);
            return Arrays.stream(order, 0, size).mapToObj(both -> {
                int place = (int) both;
                return new Write(
                        (int) (both >>> Integer.SIZE),
                        timeOf(place),
                        kinds[place],
                        generationsThen[place],
                        revisionsThen[place]);
            });
        }

        private ClusterTime timeOf(int place) {
            return ClusterTime.of(START.seconds() + 1 + number * 3600L + place * 3600L / hourly, place + 1);
        }

        private void add(int document, Kind kind) {
            order[size] = (long) document << Integer.SIZE | size;
            kinds[size] = kind;
            generationsThen[size] = generations[document];
            revisionsThen[size++] = revisions[document];
            deletes += kind == Kind.DELETE ? 1 : 0;
        }
    }

    DrawnWrites(long seed, int documents, int layers, StoreShape.Mix mix) {
        this.random = new SplittableRandom(seed);
        this.mix = mix;
        this.documents = documents;
        this.count = documents;
        this.hourly = hourly(documents);
        this.generations = new int[Math.toIntExact(mostDocuments(documents, layers, mix))];
        this.revisions = new int[generations.length];
    }

    static ClusterTime end(int layers) {
        return ClusterTime.of(START.seconds() + 1 + layers * 3600L, 0);
    }

    /** Inserts come by chance, so this leaves room for twice their share. */
    static long mostDocuments(int documents, int layers, StoreShape.Mix mix) {
        long writes = (long) hourly(documents) * layers;
        return documents + Math.min(writes, writes * mix.inserts / 50 + 10_000);
    }

    static int hourly(int documents) {
        return (int) Math.ceil(documents * WRITES_PER_DOCUMENT_AND_HOUR);
    }

    /** Leaves out what would come after {@code until}. */
    synchronized Hour nextHour(ClusterTime until) {
        Hour hour = new Hour();
        while (hour.size < hourly && !hour.timeOf(hour.size).isAfter(until)) {
            draw(hour);
        }
        return hour;
    }

    /** Documents are numbered from 0, deleted ones included. */
    int count() {
        return count;
    }

    boolean isDeleted(int number) {
        return deleted.get(number);
    }

    int generation(int number) {
        return generations[number];
    }

    int revision(int number) {
        return revisions[number];
    }

    /** Adds nothing if it meets a deleted document that it cannot bring back. */
    private void draw(Hour hour) {
        int choice = random.nextInt(100);
        if (choice < mix.inserts) {
            hour.add(count++, Kind.INSERT);
            return;
        }
        boolean deletes = choice >= mix.inserts + mix.updates + mix.replacements;
        int number = deletes ? random.nextInt(count) : hotOrRecent();
        if (choice >= mix.inserts + mix.updates && !deletes) {
            Kind kind = deleted.get(number) ? Kind.INSERT : Kind.REPLACE;
            deleted.clear(number);
            revisions[number] = 0;
            generations[number]++;
            hour.add(number, kind);
        } else if (!deleted.get(number)) {
            deleted.set(number, deletes);
            revisions[number]++;
            hour.add(number, deletes ? Kind.DELETE : Kind.DIFF);
        }
    }

    private int hotOrRecent() {
        if (mix == StoreShape.Mix.SCATTERED) {
            return random.nextInt(count);
        }
        return random.nextBoolean()
                ? (int) (ShipmentDocuments.zipf(random, documents) * SCATTER % documents)
                : count - 1 - ShipmentDocuments.zipf(random, count);
    }
}
