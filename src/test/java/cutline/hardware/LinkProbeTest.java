package cutline.hardware;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.SystemClock;
import cutline.filebuild.peers.PeerPort;
import cutline.lab.sandbox.Ports;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LinkProbeTest {
    private final PeerPort port = new PeerPort(Ports.HOST, Ports.take(), false, false);

    @Test
    void onlyACallerThatNamesTheProbeIsAnsweredAndCounted() throws Exception {
        try (LinkProbe probe = new LinkProbe(port, "this")) {
            FutureTask<Boolean> answering = new FutureTask<>(() -> {
                probe.answer(1, () -> true);
                return true;
            });
            Thread.ofPlatform().daemon().start(answering);

            assertThatIOException().isThrownBy(() -> call("another"));
            assertThat(call("this")).isPositive();
            assertThat(answering.get()).isTrue();
        }
    }

    @Test
    void aPortThatNeverAnswersIsGivenUp() throws IOException {
        try (LinkProbe _ = new LinkProbe(port, "this")) {
            assertThatThrownBy(() -> call("this")).isInstanceOf(SocketTimeoutException.class);
        }
    }

    private long call(String id) throws IOException {
        return LinkProbe.call(port.address(), id, LinkProbe.TIME, new SystemClock())
                .bytesPerSecond();
    }
}
