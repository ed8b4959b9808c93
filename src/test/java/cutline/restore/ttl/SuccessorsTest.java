package cutline.restore.ttl;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.past.Name;
import cutline.restore.audit.LoggedCommands;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuccessorsTest {
    private static final String ORDERS = "shop.orders";

    private final LoggedCommands log = new LoggedCommands();
    private final UUID gone = UUID.randomUUID();
    private ClusterTime wholeAfter = LoggedCommands.START;

    @Test
    void twoMovesAndARenameAreFollowed() {
        UUID first = log.create(1, ORDERS);
        log.drop(0, gone, ORDERS);
        UUID second = log.create(0, ORDERS);
        log.drop(1, first, ORDERS);
        log.rename(0, second, ORDERS, "shop.sales");

        assertThat(successorIf("shop.sales", second)).contains(second);
    }

    @Test
    void soIsAMoveThatBeganBeforeTheSearch() {
        UUID copy = UUID.randomUUID();
        log.drop(0, gone, ORDERS);

        assertThat(successorIf(ORDERS, copy)).contains(copy);
    }

    @Test
    void butNotWhereAnOplogMayHaveLostTheCreationOfANamesake() {
        wholeAfter = log.drop(0, gone, ORDERS).next();

        assertThat(successorIf(ORDERS, UUID.randomUUID())).isEmpty();
    }

    @Test
    void aNameThatIsUsedAgainIsNotFollowed() {
        log.drop(0, gone, ORDERS);

        assertThat(successorIf(ORDERS, log.create(0, ORDERS))).isEmpty();
    }

    @Test
    void aRenameBetweenDatabasesContinuesOnlyTheFirstOfTwoDrops() {
        UUID arrived = fillAndRename("other.tmpAb3xZ.renameCollection", "other.orders");
        log.drop(0, gone, ORDERS);
        UUID bystander = UUID.randomUUID();
        log.drop(0, bystander, "shop.carts");

        assertThat(successorIf("other.orders", arrived)).contains(arrived);
        assertThat(new Successors(log.descent(), wholeAfter).of(bystander, Map.of(Name.parse("other.orders"), arrived)))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"shop.system.resharding.", "shop.system.buckets.resharding.", "shop.tmp.agg_out."})
    void aWorkingCollectionThatTakesItsIndexesIsFollowed(String prefix) {
        UUID copy = fillAndRename(prefix + gone, ORDERS, gone);

        assertThat(successorIf(ORDERS, copy)).contains(copy);
    }

    @Test
    void aLoadIsNot() {
        UUID loaded = fillAndRename(Name.parse(ORDERS).staging("restore", gone).toString(), ORDERS, gone);

        assertThat(successorIf(ORDERS, loaded)).isEmpty();
    }

    private UUID fillAndRename(String working, String name, UUID... replaced) {
        UUID collection = log.create(0, working);
        log.rename(0, collection, working, name, replaced);
        return collection;
    }

    private Optional<UUID> successorIf(String name, UUID live) {
        return new Successors(log.descent(), wholeAfter).of(gone, Map.of(Name.parse(name), live));
    }
}
