package cutline.undo;

import cutline.run.Cursor;
import cutline.undo.DamageSurvey.Found;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.UnaryOperator;

/** Replaces what is {@linkplain Found#inDoubt in doubt}, in batches, as an undo may have given back millions of shard keys. */
final class SecondSurvey {
    private static final int BATCH_DOCUMENTS = 5000;
    private static final int BATCH_BYTES = 2 << 20;

    private SecondSurvey() {}

    /** Keeps the key order. {@code readAgain} leaves out what proves not to be chosen. */
    static Cursor<Found> of(Cursor<Found> first, UnaryOperator<List<Found>> readAgain) {
        Queue<Found> ready = new PriorityQueue<>(
                Comparator.comparing((Found found) -> found.document().key()));
        return Cursor.until(
                () -> {
                    while (ready.isEmpty() && first.hasNext()) {
                        ready.addAll(nextBatch(first, readAgain));
                    }
                    return ready.poll();
                },
                first::close);
    }

    private static List<Found> nextBatch(Cursor<Found> first, UnaryOperator<List<Found>> readAgain) {
        List<Found> settled = new ArrayList<>();
        List<Found> doubtful = new ArrayList<>();
        long bytes = 0;
        do {
            Found found = first.next();
            (found.inDoubt() ? doubtful : settled).add(found);
            if (doubtful.isEmpty()) {
                return settled;
            }
            bytes += found.document().bytes();
        } while (bytes < BATCH_BYTES && settled.size() + doubtful.size() < BATCH_DOCUMENTS && first.hasNext());
        settled.addAll(readAgain.apply(doubtful));
        return settled;
    }
}
