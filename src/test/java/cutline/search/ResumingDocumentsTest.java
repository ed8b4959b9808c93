package cutline.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.fold.Folded;
import cutline.fold.Position;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.store.MissingObject;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResumingDocumentsTest {
    private static final UUID COLLECTION = new UUID(7, 7);
    private static final List<Folded> ALL = IntStream.range(0, 5)
            .mapToObj(id -> new Folded(Key.of(COLLECTION, new byte[] {(byte) id}), new byte[0], Position.NONE))
            .toList();

    private boolean replaced = true;

    @Test
    void itGoesOnAfterTheLastKeyFromAFreshView() {
        assertThat(documents(() -> replaced = false).toList()).isEqualTo(ALL);
    }

    @Test
    void anObjectThatAFreshViewStillNamesIsAFailure() {
        assertThatThrownBy(documents(() -> {})::toList).isInstanceOf(MissingObject.class);
    }

    private Cursor<Folded> documents(Runnable renew) {
        return new ResumingDocuments(
                KeyRange.of(COLLECTION),
                range -> Cursor.of(ALL)
                        .filter(each -> range.contains(each.key()))
                        .map(each -> {
                            if (replaced && each.equals(ALL.get(3))) {
                                throw new MissingObject("a run");
                            }
                            return each;
                        }),
                renew);
    }
}
