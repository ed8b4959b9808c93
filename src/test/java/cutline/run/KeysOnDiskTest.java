package cutline.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeysOnDiskTest {
    private static final int KEYS = 200_000;

    @Test
    void holdsJustTheKeysThatItWasGiven() {
        try (KeysOnDisk keys = new KeysOnDisk()) {
            assertThat(keys.contains(key(1))).isFalse();
            keys.addAll(IntStream.range(0, KEYS)
                    .flatMap(n -> IntStream.range(0, n == 500 ? 300 : 1 + n % 3).map(_ -> 2 * n + 1))
                    .mapToObj(KeysOnDiskTest::key)
                    .iterator());

            assertThat(IntStream.rangeClosed(0, 2 * KEYS).filter(n -> keys.contains(key(n)) != (n % 2 == 1)))
                    .isEmpty();
        }
    }

    private static Key key(int number) {
        return Key.of(new UUID(1, 1), Ints.toByteArray(number));
    }
}
