package cutline.oplog;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.past.Name;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamespacesTest {
    private static final UUID ID = new UUID(1, 2);

    @ParameterizedTest
    @ValueSource(
            strings = {"cutline.staging.notes", "tmp.agg_out.monthly", "system.buckets.cutline.staging.lost.found"})
    void aNameThatOnlyStartsLikeAWorkingCollectionsIsAUsers(String name) {
        assertThat(Namespaces.isUserCollection("shop", name)).isTrue();
    }

    @Test
    void aWorkingCollectionIsNot() {
        Name staging = new Name("shop", "orders").staging("restore", ID);

        assertThat(List.of(
                        staging.collection(),
                        staging.buckets().collection(),
                        "cutline.staging.lost." + ID,
                        "tmp.agg_out." + ID))
                .noneMatch(name -> Namespaces.isUserCollection("shop", name));
    }
}
