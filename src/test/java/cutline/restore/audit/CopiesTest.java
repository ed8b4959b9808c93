package cutline.restore.audit;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.past.Name;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CopiesTest {
    private static final String ORDERS = "shop.orders";

    private final LoggedCommands log = new LoggedCommands();
    private final UUID original = UUID.randomUUID();

    @Test
    void twoMovesAreFollowedPastOneThatFailed() {
        log.drop(1, log.create(1, ORDERS), ORDERS);
        UUID first = log.create(1, ORDERS);
        ClusterTime complete = log.drop(0, original, ORDERS);
        UUID second = log.create(0, ORDERS);
        log.drop(1, first, ORDERS);

        Copies copies = new Copies(log.descent());

        assertThat(copies.of(Set.of(original, first))).isEqualTo(Map.of(original, first, first, second));
        assertThat(copies.withOriginals(Set.of(second))).containsExactlyInAnyOrder(original, first, second);
        assertThat(copies.completeAt(first)).contains(complete);
    }

    @Test
    void soIsTheMoveOfAStagingCollection() {
        String name = Name.parse(ORDERS).staging("restore", original).toString();
        UUID staging = log.create(0, name);
        UUID moved = log.create(1, name);
        log.drop(0, staging, name);

        assertThat(new Copies(log.descent()).of(Set.of(original, staging))).isEqualTo(Map.of(staging, moved));
    }

    @Test
    void aCollectionThatBorrowedTheNameIsNoCopy() {
        log.rename(0, original, ORDERS, "shop.aside");
        log.rename(1, log.create(1, ORDERS), ORDERS, "shop.other");
        log.rename(0, original, "shop.aside", ORDERS);
        log.drop(0, original, ORDERS);

        assertThat(new Copies(log.descent()).of(Set.of(original))).isEmpty();
    }

    @Test
    void norIsOneThatAClientMakesWhileTheShardsDropTheLast() {
        log.drop(0, original, ORDERS);
        log.create(0, ORDERS);
        log.drop(1, original, ORDERS);

        assertThat(new Copies(log.descent()).of(Set.of(original))).isEmpty();
    }
}
