package cutline.oplog;

import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.oplog.WriteSummary.Tally;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/** Builds one {@link WriteSummary}. Field names can be data, as in a map by user, so the labels are limited. */
final class SummaryWriter {
    private static final int MOST_PATHS = 192;

    /** Past this, only top-level fields get labels. */
    private static final int MOST_WITH_NESTED = 64;

    private static final int LONGEST_PATH = 120;
    private static final int USUAL_BYTES = 64;
    private static final int OWN_BYTES = 500;
    private static final int LABEL_BYTES = 200;

    private final long second;
    private final UUID collection;
    private final Map<String, Label> labels = new LinkedHashMap<>();
    private final List<Label> ofWrite = new ArrayList<>();
    private final BsonOutput details = new BsonOutput(USUAL_BYTES);
    private Tally total = Tally.NONE;
    private long lastIncrement;
    private boolean unlisted;

    private static final class Label {
        final int number;
        Tally tally = Tally.NONE;

        Label(int number) {
            this.number = number;
        }
    }

    SummaryWriter(long second, UUID collection) {
        this.second = second;
        this.collection = collection;
    }

    void add(Version write, boolean insertMayBeUpdate) {
        ofWrite.clear();
        unlisted = insertMayBeUpdate && write.kind() == Kind.INSERT;
        switch (write.kind()) {
            case INSERT -> mark(WriteSummary.INSERT);
            case DELETE -> mark(WriteSummary.DELETE);
            case DIFF -> {
                mark(WriteSummary.UPDATE);
                markPaths("", RawDocument.of(write.body()));
            }
            default -> {
                mark(WriteSummary.UPDATE);
                mark(WriteSummary.REPLACEMENT);
            }
        }
        if (unlisted) {
            mark(WriteSummary.UNLISTED);
        }
        Tally one = Tally.of(write.time());
        total = total.plus(one);
        details.putBigEndian(write.time().increment() - lastIncrement, Integer.BYTES);
        details.put(ofWrite.size());
        for (Label label : ofWrite) {
            label.tally = label.tally.plus(one);
            details.put(label.number);
        }
        lastIncrement = write.time().increment();
    }

    /** An estimate. A label takes far more than the field that it counts. */
    long heapBytes() {
        return OWN_BYTES + (long) LABEL_BYTES * labels.size() + details.size();
    }

    List<Version> versions(long ordinal) {
        BsonDocument totals = new BsonDocument();
        labels.forEach((name, label) -> totals.put(
                name,
                new BsonBinary(ByteBuffer.allocate(3 * Integer.BYTES)
                        .putInt((int) label.tally.count())
                        .putInt((int) label.tally.first().increment())
                        .putInt((int) label.tally.last().increment())
                        .array())));
        Version first = version(WriteSummary.TOTALS, ordinal, totals);
        if (total.first().equals(total.last())) {
            return List.of(first);
        }
        BsonDocument writes = new BsonDocument(WriteSummary.WRITES, new BsonBinary(details.toBytes()));
        return List.of(first, version(WriteSummary.DETAILS, ordinal, writes));
    }

    private Version version(UUID part, long ordinal, BsonDocument body) {
        return new Version(
                WriteSummary.key(part, second, collection),
                total.first(),
                ordinal,
                Kind.INSERT,
                RawDocument.of(body).copy());
    }

    /** A diff has sections of deleted, updated and inserted fields, and {@code sNAME} for a change inside a field. */
    private void markPaths(String parent, RawDocument diff) {
        for (Field section : diff) {
            String name = section.name();
            if (!section.type().isContainer()) {
                unlisted = true;
            } else if (!name.startsWith("s")) {
                section.document().forEach(field -> markPath(parent, field.name(), ""));
            } else if (section.document().find("a") != null) {
                markPath(parent, name.substring(1), ""); // An array is one value.
            } else if (markPath(parent, name.substring(1), ".")) {
                markPaths(parent + name.substring(1) + ".", section.document());
            }
        }
    }

    private boolean markPath(String parent, String name, String ending) {
        String path = parent + name + ending;
        boolean listed = !name.isEmpty()
                && !name.startsWith("$")
                && name.indexOf('.') < 0
                && path.length() <= LONGEST_PATH
                && (labels.containsKey(path) || labels.size() < (parent.isEmpty() ? MOST_PATHS : MOST_WITH_NESTED));
        if (listed) {
            mark(path);
        }
        unlisted |= !listed;
        return listed;
    }

    private void mark(String name) {
        Label label = labels.computeIfAbsent(name, _ -> new Label(labels.size()));
        if (!ofWrite.contains(label)) {
            ofWrite.add(label);
        }
    }
}
