package cutline.filebuild;

import cutline.filebuild.sort.SortedRun;
import cutline.wiredtiger.Batch;
import java.util.Optional;

/**
 * Takes what a {@link StretchBuilder} makes. A stretch's result is its parts, which come as they are made so that none waits in
 * memory, and last a {@link StretchResult}. None of it depends on the files that it goes into. Any threads may share all these.
 */
interface Destination {
    /** Asked when its turn has come. */
    boolean wants(PlannedStretch stretch);

    /** A stretch may come any number of times, also at once. */
    Delivery begin(PlannedStretch stretch);

    /** One builder's result for one stretch. If it never ends, none of it counts. */
    interface Delivery {
        /** Where the parts of one of the stretch's collections go. */
        Tables of(int collection);

        /** False once it would be of no use. Its builder then leaves it unfinished. */
        default boolean isWanted() {
            return true;
        }

        /** So many more of the stretch's estimated bytes have been dealt with. */
        default void advance(long bytes) {}

        /** After every part. Returns whether this result is the one that counts. */
        boolean end(StretchResult result);
    }

    /** They are numbered as in their {@link CollectionLayout}. */
    interface Tables {
        void add(int table, Batch batch);

        void add(int table, SortedRun run);

        /** A builder may then leave the table out, and says so in its result. */
        Optional<String> whyGivenUp(int table);
    }
}
