package cutline.restore.rewind;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class ShelfTest {
    @Test
    void anInterruptedLookupLeavesItWholeForTheNextSurvey() {
        byte[] small = {1, 2, 3};
        byte[] large = new byte[300_000];
        new Random(1).nextBytes(large);
        try (Shelf shelf = new Shelf()) {
            Shelf.Place before = shelf.put(small);

            Thread.currentThread().interrupt();
            assertThatThrownBy(() -> shelf.put(large)).isInstanceOf(CancellationException.class);
            assertThat(Thread.interrupted()).isTrue();

            Shelf.Place after = shelf.put(large);
            assertThat(shelf.get(before)).isEqualTo(small);
            assertThat(shelf.get(after)).isEqualTo(large);
        }
    }
}
