package cutline.index;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.bson.BsonValue;

/**
 * Has a server say what strings become under a collation. They are first noted, then asked about, and then looked up in the
 * same order. Thousands make one key, since most of the server's cost is for each key.
 */
final class AskedCollation implements Collation {
    /** A string's key can be many times its length, and one answer must fit in a document. */
    private static final int BYTES_A_QUESTION = 128 << 10;

    private static final String FIELD = "a";

    private final KeyQuestion question;
    private final List<byte[]> questions = new ArrayList<>();
    private final BsonOutput elements = new BsonOutput(0);
    private int count;
    private Iterator<Field> texts = Collections.emptyIterator();
    private Iterator<Field> keys = Collections.emptyIterator();

    AskedCollation(BsonValue collation, KeyServer server) {
        question = new KeyQuestion(server, Fields.of(FIELD, 1), new BsonDocument(IndexSpec.COLLATION, collation));
    }

    /** The collation for a trial run. */
    Field note(Field text) {
        RawValues.put(elements, Integer.toString(count++), text);
        if (elements.size() >= BYTES_A_QUESTION) {
            endQuestion();
        }
        return text;
    }

    void ask() {
        if (count > 0) {
            endQuestion();
        }
        List<RawDocument> asked = new ArrayList<>();
        List<RawDocument> answered = new ArrayList<>();
        for (byte[] document : questions) {
            List<RawDocument> answer = question.ask(List.of(document)).getFirst();
            if (answer.size() != 1) {
                throw KeyQuestion.unanswered();
            }
            asked.add(arrayIn(RawDocument.of(document)));
            answered.add(arrayIn(answer.getFirst()));
        }
        questions.clear();
        texts = Iterables.concat(asked).iterator();
        keys = Iterables.concat(answered).iterator();
    }

    @Override
    public Field keyOf(Field text) {
        Preconditions.checkState(RawValues.of(texts.next()).equals(RawValues.of(text)), "other text was asked about");
        return keys.next();
    }

    /** The array lies in a document, where it is one value and not many keys. */
    private void endQuestion() {
        BsonOutput out = new BsonOutput(elements.size() + Byte.MAX_VALUE);
        int outer = out.startDocument();
        RawValues.startField(out, BsonType.DOCUMENT, FIELD);
        int inner = out.startDocument();
        RawValues.startField(out, BsonType.ARRAY, FIELD);
        int array = out.startDocument();
        out.put(elements.array(), 0, elements.size());
        out.endDocument(array);
        out.endDocument(inner);
        out.endDocument(outer);
        questions.add(out.toBytes());
        elements.clear();
        count = 0;
    }

    private static RawDocument arrayIn(RawDocument document) {
        return document.first().document().first().document();
    }
}
