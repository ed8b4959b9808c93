package cutline.index;

import cutline.bson.RawDocument;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * An ordinary or wildcard index with a collation. A trial run finds the strings that its keys hold, and a server says what
 * each becomes.
 */
final class CollatedKeys implements IndexKeys {
    private final AskedCollation asked;
    private final FieldFinder trialFields = new FieldFinder();
    private final IndexKeys trial;
    private final IndexKeys real;

    /** Makes the keys of the same index, given what its text becomes. */
    interface Maker {
        IndexKeys with(@Nullable Collation collation, FieldFinder topLevel, EntryWriter entries);
    }

    CollatedKeys(Maker maker, BsonValue collation, KeyServer server, FieldFinder topLevel, EntryWriter entries) {
        asked = new AskedCollation(collation, server);
        trial = maker.with(asked::note, trialFields, new EntryWriter((_, _) -> {}));
        real = maker.with(asked, topLevel, entries);
    }

    @Override
    public void prepare(List<RawDocument> documents) {

        for (RawDocument document : documents) {
            trialFields.walk(document.bytes(), document.offset());
            trial.add(document.bytes(), document.offset());
        }
        asked.ask();
    }

    @Override
    public boolean add(byte[] bytes, int document) {
        return real.add(bytes, document);
    }

    @Override
    public boolean isMultikey() {
        return real.isMultikey();
    }

    @Override
    public BsonDocument multikeyPaths() {
        return real.multikeyPaths();
    }
}
