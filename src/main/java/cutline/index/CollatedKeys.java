package cutline.index;

import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * An ordinary or wildcard index with a collation. A trial run finds the strings that its keys hold, and a server says what
 * each becomes. They go to it many in one document, since most of its cost is for each document.
 */
final class CollatedKeys implements IndexKeys {
    /** A string's key can be many times its length, and one answer must fit in a document. */
    private static final int BYTES_A_QUESTION = 128 << 10;

    private static final BsonDocument TEXT_AND_NUMBER = Fields.of("a.t", 1, "a.n", 1);

    private final KeyQuestion question;
    private final Map<ByteBuffer, Field> keys = new HashMap<>();
    private final List<Field> unknown = new ArrayList<>();
    private final FieldFinder trialFields = new FieldFinder();
    private final IndexKeys trial;
    private final IndexKeys real;

    /** Makes the keys of the same index, given what its text becomes. */
    interface Maker {
        IndexKeys with(@Nullable Collation collation, FieldFinder topLevel, EntryWriter entries);
    }

    CollatedKeys(Maker maker, BsonValue collation, KeyServer server, FieldFinder topLevel, EntryWriter entries) {
        question = new KeyQuestion(server, TEXT_AND_NUMBER, new BsonDocument(IndexSpec.COLLATION, collation));
        trial = maker.with(this::note, trialFields, new EntryWriter((_, _) -> {}));
        real = maker.with(text -> Objects.requireNonNull(keys.get(RawValues.of(text))), topLevel, entries);
    }

    @Override
    public void prepare(List<RawDocument> documents) {
        keys.clear();
        unknown.clear();
        for (RawDocument document : documents) {
            trialFields.walk(document.bytes(), document.offset());
            trial.add(document.bytes(), document.offset());
        }
        for (int asked = 0; asked < unknown.size(); ) {
            asked += askAboutFirst(unknown.subList(asked, unknown.size()));
        }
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

    @Override
    public void emitArrayPaths(ArrayPaths written) {
        real.emitArrayPaths(written);
    }

    private Field note(Field text) {
        if (!keys.containsKey(RawValues.of(text))) {
            // A wildcard index reuses its buffer.
            Field copy = Field.at(Arrays.copyOfRange(text.bytes(), text.start(), text.end()), 0);
            keys.put(RawValues.of(copy), copy);
            unknown.add(copy);
        }
        return text;
    }

    /** Returns how many fitted in the question. Each has a number, as the server sorts its answer. */
    private int askAboutFirst(List<Field> texts) {
        BsonOutput out = new BsonOutput(Long.SIZE);
        int document = out.startDocument();
        RawValues.startField(out, BsonType.ARRAY, "a");
        int array = out.startDocument();
        int count = 0;
        for (; count < texts.size() && out.size() < BYTES_A_QUESTION; count++) {
            RawValues.startField(out, BsonType.DOCUMENT, Integer.toString(count));
            int element = out.startDocument();
            RawValues.put(out, "t", texts.get(count));
            RawValues.startField(out, BsonType.INT32, "n");
            out.putLittleEndian(count, Integer.BYTES);
            out.endDocument(element);
        }
        out.endDocument(array);
        out.endDocument(document);
        List<RawDocument> answers = question.ask(List.of(out.toBytes())).getFirst();
        if (answers.size() != count) {
            throw KeyQuestion.unanswered();
        }
        for (RawDocument answer : answers) {
            Field key = answer.first();
            keys.put(
                    RawValues.of(
                            texts.get((int) Field.at(key.bytes(), key.end()).longValue())),
                    key);
        }
        return count;
    }
}
