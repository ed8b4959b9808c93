package cutline.copy;

import cutline.chain.Sequence;
import cutline.copy.Documents.Document;
import cutline.owner.Publication;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Puts a {@link Publication} together, one stage after another. */
final class Stages {
    private final List<Publication.Write> writes = new ArrayList<>();
    private int stage;

    /** What is added from now on is written after all that came before. */
    Stages next() {
        stage++;
        return this;
    }

    void sideBySide(List<Document> documents) {
        documents.forEach(document -> add(document.key(), document.key(), document.bytes()));
    }

    /** The next records of one sequence, oldest first. The last gets a spare, in the place of that of {@code newestBefore}. */
    void extend(List<Document> records, Optional<String> newestBefore) {
        if (records.isEmpty()) {
            return;
        }
        Document last = records.getLast();
        records.forEach(each -> add(last.key(), each.key(), each.bytes()));
        add(last.key(), Sequence.SPARES + last.key(), last.bytes());
        newestBefore.ifPresent(key -> add(last.key(), Sequence.SPARES + key, null));
    }

    void replace(Document sound) {
        add(sound.key(), sound.key(), null);
        add(sound.key(), sound.key(), sound.bytes());
    }

    Publication publication() {
        return new Publication(writes);
    }

    private void add(String lane, String key, byte @Nullable [] bytes) {
        writes.add(new Publication.Write(stage, lane, key, bytes));
    }
}
