package cutline.image;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.run.Runs;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StripeTest {
    @Test
    void itSortsMoreThanItsMemoryHoldsAndCanBeUsedAgain() {
        try (Stripe stripe = new Stripe(10_000)) {
            for (int count : List.of(30_000, 50)) {
                List<Integer> ids =
                        new ArrayList<>(IntStream.range(0, count).boxed().toList());
                Collections.shuffle(ids, new Random(count));
                ids.forEach(
                        id -> stripe.add(Runs.documentKey(0, id), ClusterTime.MAX, RawDocument.of(Runs.document(id))));

                List<Version> sorted = stripe.takeSorted().toList();

                assertThat(sorted).hasSize(count);
                for (int id = 0; id < count; id++) {
                    assertThat(sorted.get(id).key()).isEqualTo(Runs.documentKey(0, id));
                    assertThat(sorted.get(id).body()).isEqualTo(Runs.document(id));
                }
            }
        }
    }

    @Test
    void itIsNoLargerThanWhatTheTurnHasStored() {
        try (Stripe stripe = new Stripe(1L << 40)) {
            assertThat(stripe.wantedBytes(640_000_000_000L, 50_000_000)).isEqualTo(50_000_000);
            assertThat(stripe.wantedBytes(640_000_000_000L, 500_000_000_000L)).isEqualTo(10_000_000_000L);
        }
    }
}
