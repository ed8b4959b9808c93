package cutline.open;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.kit.Opened;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code cutline open} on the versions that {@link OpenIT} does not run. */
class OpenVersionsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.3.7"})
    void itServesWhatARouterGave(String version) {
        StoredShop shop = new StoredShop(LAB, version);
        shop.sandbox.destroyCluster();

        try (Opened opened = shop.open(LAB.newFolder(), "--only", "shop")) {
            shop.assertAllIsServed(opened);
        }
        try (Opened opened = shop.open(LAB.newFolder(), "--only", "shop.heat", "--where", "{tenant: {$in: [3, 7]}}")) {
            assertThat(StoredShop.read(opened.client(), "heat", "{}")).hasSize(10);
        }
    }
}
