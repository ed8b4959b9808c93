package cutline.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShipmentDocumentsTest {
    @Test
    void theSeedAloneDecidesAShipment() {
        assertThat(ShipmentDocuments.shipment(Tollmere.of(1, 10), 7))
                .isEqualTo(ShipmentDocuments.shipment(Tollmere.of(1, 10), 7))
                .isNotEqualTo(ShipmentDocuments.shipment(Tollmere.of(2, 10), 7));
    }

    @Test
    void everyTenfoldOfRanksGetsTheSameShareOfTraffic() {
        SplittableRandom random = new SplittableRandom(1);
        int[] byDecade = new int[4];
        IntStream.range(0, 40_000)
                .forEach(_ -> byDecade[(int) Math.log10(ShipmentDocuments.zipf(random, 9_999) + 1)]++);
        assertThat(IntStream.of(byDecade)).allMatch(count -> Math.abs(count - 10_000) < 500);
    }
}
