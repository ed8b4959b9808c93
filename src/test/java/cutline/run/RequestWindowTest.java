package cutline.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestWindowTest {
    private static final int LENGTH = 2 << 20;
    private static final int REQUESTS = 4000;

    private record Sent(double at, double answeredAt) {}

    @ParameterizedTest
    @CsvSource({"10, 0.002", "120, 0.02", "1200, 0.02", "1200, 0.15", "120, 0.6"})
    void fillsALinkWithoutALongQueue(double megabytesASecond, double roundTrip) {
        RequestWindow window = new RequestWindow();
        double each = LENGTH / (megabytesASecond * 1e6);
        Deque<Sent> open = new ArrayDeque<>();
        double now = 0;
        double linkFreeAt = 0;
        double longest = 0;
        for (int answered = 0; answered < REQUESTS; answered++) {
            while (window.hasRoomFor(LENGTH)) {
                window.sent(LENGTH);
                linkFreeAt = Math.max(linkFreeAt, now + roundTrip) + each;
                open.add(new Sent(now, linkFreeAt));
            }
            Sent first = open.remove();
            now = first.answeredAt();
            longest = Math.max(longest, now - first.at());
            window.answered(LENGTH, (long) ((now - first.at()) * 1e9));
        }
        assertThat(now).isLessThan(1.1 * REQUESTS * each + 5 * roundTrip);
        assertThat(longest).isLessThan(1 + 7 * roundTrip + 2 * each * RequestWindow.LEAST_BYTES / LENGTH);
    }

    @Test
    void doesNotGrowWhileItIsHardlyUsed() {
        RequestWindow window = new RequestWindow();
        for (int i = 0; i < REQUESTS; i++) {
            window.sent(LENGTH);
            window.answered(LENGTH, 1);
        }
        window.sent(LENGTH);
        assertThat(window.hasRoomFor((int) RequestWindow.LEAST_BYTES)).isFalse();
        window.abandoned(LENGTH);
        assertThat(window.hasRoomFor(Integer.MAX_VALUE)).isTrue();
    }
}
