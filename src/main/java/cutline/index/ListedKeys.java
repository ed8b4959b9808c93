package cutline.index;

import cutline.bson.RawDocument;
import java.util.List;

/**
 * Keys in the form of a {@link KeyQuestion}'s answer, in which a collation has been applied already.
 *
 * @param all in each, one value for each part of the index
 */
record ListedKeys(IndexSpec spec, List<RawDocument> all) implements DocumentKeys {
    @Override
    public int emit(EntryWriter entries, int index) {
        for (RawDocument values : all) {
            entries.startKey(null).writeParts(values, spec, 0);
            entries.emit(index, false);
        }
        return all.size();
    }
}
