package cutline.past;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import cutline.archive.RunSet;
import cutline.base.Damaged;
import cutline.fold.Folded;
import cutline.fold.Position;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Completes positions from the log before a base. A base that release 0.1.0 compacted has the time of each insert but
 * not its ordinal. Nothing is read until a document lacks one.
 */
final class EarlierInserts implements AutoCloseable {
    private final RunReader reader;
    private final RunSet log;
    private final KeyRange range;
    private @Nullable Key opened;
    private Cursor<Version> scan = Cursor.of(List.of());
    private PeekingIterator<Version> versions = Iterators.peekingIterator(scan);

    EarlierInserts(RunReader reader, RunSet log, KeyRange range) {
        this.reader = reader;
        this.log = log;
        this.range = range;
    }

    /** Takes the documents of the range in key order. One whose insert is no longer stored stays without an ordinal. */
    Folded complete(Folded document) {
        long ordinal = Position.NO_ORDINAL;
        try {
            ordinal = findOrdinal(document);
        } catch (Damaged _) {
            // Times after a base must not depend on the log before it, so this counts as expired.
            versions = Iterators.peekingIterator(Collections.emptyIterator());
        }
        return new Folded(
                document.key(),
                document.bytes(),
                new Position(document.position().place(), ordinal));
    }

    private long findOrdinal(Folded document) {
        Key key = document.key();
        if (opened == null || !opened.sameCollection(key)) {
            openAt(key);
        }
        long ordinal = Position.NO_ORDINAL;
        while (versions.hasNext() && versions.peek().key().compareTo(key) <= 0) {
            Version version = versions.next();
            if (version.kind() == Version.Kind.INSERT
                    && version.key().equals(key)
                    && version.time().equals(document.position().time())) {
                ordinal = version.ordinal();
            }
        }
        return ordinal;
    }

    private void openAt(Key key) {
        close();
        opened = key;
        Key end = KeyRange.of(key.collection()).to();
        KeyRange rest = new KeyRange(key, end != null && range.contains(end) ? end : range.to());
        scan = reader.scan(log.in(rest), rest);
        versions = Iterators.peekingIterator(scan);
    }

    @Override
    public void close() {
        scan.close();
        scan = Cursor.of(List.of());
    }
}
