package cutline.log;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.primitives.Bytes;
import cutline.base.ClusterTime;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Sorter;
import cutline.run.Version;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The updates of one slice that could be ambiguous. A transaction can hold any number, so they may go to disk. */
final class NotedUpdates implements AutoCloseable {
    private static final long MEMORY_BYTES = 8 << 20;
    private static final int DOCUMENTS_IN_A_ROUND = 50_000;

    /** Each update is a version, whose ordinal says whether it deletes a field and whose body is the database, 0 and the id. */
    private final Sorter sorter = new Sorter(MEMORY_BYTES);

    private int count;

    /** @param id as {@code {_id: value}} */
    record Update(Key key, ClusterTime time, String db, byte[] id, boolean deletesField) {
        private Update and(Update later) {
            return new Update(key, time, db, id, deletesField || later.deletesField);
        }
    }

    void add(Update update) {
        byte[] body = Bytes.concat(update.db().getBytes(StandardCharsets.UTF_8), new byte[1], update.id());
        sorter.add(new Version(update.key(), update.time(), update.deletesField() ? 1 : 0, Version.Kind.DIFF, body));
        count++;
    }

    boolean isEmpty() {
        return count == 0;
    }

    boolean fillsARound() {
        return count >= DOCUMENTS_IN_A_ROUND;
    }

    /** Each document once, with the time of its first update, in order of key. This is then empty. */
    Cursor<NavigableMap<Key, Update>> takeRounds() {
        Cursor<Update> sorted = sorter.sorted().map(NotedUpdates::updateOf);
        PeekingIterator<Update> updates = Iterators.peekingIterator(sorted);
        count = 0;
        return Cursor.until(() -> updates.hasNext() ? nextRound(updates) : null, sorted::close);
    }

    @Override
    public void close() {
        sorter.close();
    }

    private static NavigableMap<Key, Update> nextRound(PeekingIterator<Update> updates) {
        NavigableMap<Key, Update> round = new TreeMap<>();
        long idBytes = 0;
        while (updates.hasNext()) {
            boolean full = round.size() >= DOCUMENTS_IN_A_ROUND || idBytes > MEMORY_BYTES;
            if (full && !round.containsKey(updates.peek().key())) {
                break;
            }
            Update update = updates.next();
            idBytes += round.containsKey(update.key()) ? 0 : update.id().length;
            round.merge(update.key(), update, Update::and);
        }
        return round;
    }

    private static Update updateOf(Version noted) {
        byte[] body = noted.body();
        int end = Bytes.indexOf(body, (byte) 0);
        return new Update(
                noted.key(),
                noted.time(),
                new String(body, 0, end, StandardCharsets.UTF_8),
                Arrays.copyOfRange(body, end + 1, body.length),
                noted.ordinal() == 1);
    }
}
