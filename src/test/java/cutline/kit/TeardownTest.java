package cutline.kit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class TeardownTest {
    @Test
    void whatHangsOrFailsIsReportedAndTheRestIsClosed() {
        CountDownLatch clusterClosed = new CountDownLatch(1);
        Teardown teardown = new Teardown(Duration.ofSeconds(3));

        teardown.close(clusterClosed::await);
        teardown.close(() -> {
            throw new IOException("broken pipe");
        });
        teardown.close(clusterClosed::countDown);

        assertThat(clusterClosed.getCount()).isZero();
        assertThatThrownBy(teardown::requireAllClosed).hasMessageContainingAll("did not close", "broken pipe");
    }
}
