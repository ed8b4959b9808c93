package cutline.search;

import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Sorter;
import cutline.run.Version;
import cutline.run.Version.Kind;

/** What a search has found, by {@code _id}, on disk if need be. Nothing is printed before the search has succeeded. Thread-safe. */
final class Results implements AutoCloseable {
    private final Sorter sorter = new Sorter(Budget.shareOfProcess(8));
    private long added;
    private long found;

    /** Returns how many there are now. The collection's UUID is left out, as one name can have had several. */
    synchronized long add(Key key, ClusterTime time, byte[] body) {
        sorter.add(new Version(Key.of(Key.CATALOG, key.id()), time, added++, Kind.INSERT, body));
        return ++found;
    }

    /** Two versions in a row that are no results themselves, but show what became of an earlier one. */
    synchronized void addChangeOfShardKey(Key key, ClusterTime time, byte[] before, byte[] after) {
        sorter.add(new Version(Key.of(Key.CATALOG, key.id()), time, added++, Kind.REPLACE, before));
        sorter.add(new Version(Key.of(Key.CATALOG, key.id()), time, added++, Kind.REPLACE, after));
    }

    static boolean isFound(Version version) {
        return version.kind() == Kind.INSERT;
    }

    /** By id, then by time, then as they were added. */
    synchronized Cursor<Version> sorted() {
        return sorter.sorted();
    }

    @Override
    public synchronized void close() {
        sorter.close();
    }
}
