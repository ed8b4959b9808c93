package cutline.checker.rules;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.checker.record.History;
import cutline.checker.record.StoreWrite;
import cutline.checker.record.StoredObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When a link may name a slot that its store never held. */
class FenceRulesTest {
    private static final String ORIGINAL = "/backups/first/";
    private static final String COPY = "/backups/second/";
    private static final String SLOT = "groups/g/log/slots/000000000001";
    private static final String LINK = "groups/g/log/links/1";
    private static final long HOLDER = 1;
    private static final long COPIER = 2;

    private History history;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        history = new History(folder.resolve("history.log"));
    }

    @AfterEach
    void close() {
        history.close();
    }

    @Test
    void aCopyNeedsNoSlotThatItsLayerHas() {
        writeTheOriginal();
        log(COPY, COPIER, SLOT);
        layer(COPY, COPIER, 2);

        assertThat(faultyLinks()).isEmpty();
    }

    @Test
    void itNeedsOneThatFollowsItsLayer() {
        writeTheOriginal();
        log(COPY, COPIER, SLOT);
        layer(COPY, COPIER, 1);

        assertThat(faultyLinks()).containsExactly(COPY + LINK);
    }

    @Test
    void aLayerThatAnotherWroteIsNoExcuse() {
        writeTheOriginal();
        log(COPY, COPIER, SLOT);
        layer(COPY, HOLDER, 2);

        assertThat(faultyLinks()).containsExactly(COPY + LINK);
    }

    @Test
    void aLinkThatDiffersIsNoCopy() {
        writeTheOriginal();
        put(ORIGINAL + SLOT + "0", HOLDER, null);
        log(COPY, COPIER, SLOT + "0");
        layer(COPY, COPIER, 2);

        assertThat(faultyLinks()).containsExactly(COPY + LINK);
    }

    @Test
    void aCopyAndItsOriginalDoNotExcuseEachOther() {
        log(ORIGINAL, HOLDER, SLOT);
        layer(ORIGINAL, HOLDER, 2);
        log(COPY, COPIER, SLOT);
        layer(COPY, COPIER, 2);

        assertThat(faultyLinks()).containsExactlyInAnyOrder(ORIGINAL + LINK, COPY + LINK);
    }

    @Test
    void aSlotThatAnotherWroteIsAFaultInACopyToo() {
        writeTheOriginal();
        put(COPY + SLOT, HOLDER, null);
        log(COPY, COPIER, SLOT);
        layer(COPY, COPIER, 2);

        assertThat(faultyLinks()).containsExactly(COPY + LINK);
    }

    private void writeTheOriginal() {
        put(ORIGINAL + SLOT, HOLDER, null);
        log(ORIGINAL, HOLDER, SLOT);
    }

    private void log(String store, long writer, String slot) {
        put(
                store + "groups/g/log/links/0",
                writer,
                BsonDocument.parse("{index: 0, token: 1, seal: true, holder: 'h'}"));
        put(
                store + LINK,
                writer,
                BsonDocument.parse("{index: 1, token: 1, seal: false, entries: [{object: '%s'}]}".formatted(slot)));
    }

    private void layer(String store, long writer, int nextLogLink) {
        put(
                store + "groups/g/layers/links/1",
                writer,
                BsonDocument.parse(
                        "{index: 1, token: 1, seal: false, state: {nextLogLink: %d}}".formatted(nextLogLink)));
    }

    private void put(String key, long writer, @Nullable BsonDocument link) {
        history.add(new StoreWrite("PUT", key, writer, 10, 200, Instant.EPOCH));
        history.add(new StoredObject(key, 10, link, null));
    }

    private List<String> faultyLinks() {
        return Verdict.of(history, Duration.ofMinutes(1), false).violations().stream()
                .map(violation -> violation.evidence().replaceFirst("(?s) .* commits what it did not write.*", ""))
                .toList();
    }
}
