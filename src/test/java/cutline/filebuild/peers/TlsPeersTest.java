package cutline.filebuild.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import cutline.lab.sandbox.Ports;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class TlsPeersTest {
    private static final List<String> HOSTS = List.of("a", "b", "c");
    private static final byte[] QUESTION = {1, 2, 3};

    private final List<TlsPeers> started = new ArrayList<>();
    private final AtomicInteger answered = new AtomicInteger();

    private record Build(TlsPeers peers, PeerCard card) {
        void learn(PeerCard... cards) {
            peers.learn(List.of(cards));
        }

        byte[] ask(int member, byte[] request) throws IOException {
            try (InputStream reply = peers.call(member, request)) {
                return reply.readAllBytes();
            }
        }
    }

    @AfterEach
    void closePorts() throws IOException {
        for (TlsPeers peers : started) {
            peers.close();
        }
    }

    @Test
    void buildsThatKnowEachOtherAreAnsweredWholeAndAgain() throws IOException {
        Build a = echo("a");
        Build b = echo("b");
        a.learn(a.card(), b.card());
        b.learn(a.card(), b.card());
        byte[] large = new byte[1 << 20];
        new Random(1).nextBytes(large);

        for (int call = 0; call < 40; call++) {
            assertThat(a.ask(1, large)).isEqualTo(large);
            assertThat(b.ask(0, QUESTION)).isEqualTo(QUESTION);
        }
    }

    @Test
    void aStrangerWhoHasReadTheCardsIsRefused() throws IOException {
        Build a = echo("a");
        Build b = echo("b");
        Build stranger = echo("b");
        a.learn(a.card(), b.card());
        stranger.learn(a.card(), b.card());

        assertThatIOException().isThrownBy(() -> stranger.ask(0, QUESTION));
        assertThat(answered).hasValue(0);
    }

    @Test
    void soIsTheKeyOfAnEarlierBuildAndTheNewOneIsTaken() throws IOException {
        Build a = echo("a");
        Build earlier = echo("b");
        a.learn(earlier.card());
        earlier.learn(a.card());
        assertThat(earlier.ask(0, QUESTION)).isEqualTo(QUESTION);

        Build later = echo("b");
        later.learn(a.card());
        a.learn(later.card());

        assertThatIOException().isThrownBy(() -> earlier.ask(0, QUESTION));
        assertThat(answered).hasValue(1);
        assertThat(later.ask(0, QUESTION)).isEqualTo(QUESTION);
    }

    @Test
    void nobodyElseCanAnswerAtAMembersAddress() {
        Build a = echo("a");
        Build b = echo("b");
        Build c = echo("c");
        c.learn(a.card());
        a.learn(c.card(), new PeerCard("b", c.card().address(), b.card().certificate(), "same"));

        assertThatIOException().isThrownBy(() -> a.ask(1, QUESTION));
        assertThat(answered).hasValue(0);
    }

    @Test
    void aBuildOnOtherTermsIsNeitherCalledNorAnswered() {
        Build a = echo("a");
        Build b = start("b", port(Ports.take()), "other", this::answer);
        a.learn(b.card());
        b.learn(new PeerCard("a", a.card().address(), a.card().certificate(), "other"));

        assertThatIOException().isThrownBy(() -> a.ask(1, QUESTION));
        assertThatIOException().isThrownBy(() -> b.ask(0, QUESTION));
        assertThat(answered).hasValue(0);
    }

    @Test
    void closingAReplyEndsAReadThatWaitsAndThenTheAnswer() throws Exception {
        CountDownLatch closed = new CountDownLatch(1);
        CompletableFuture<IOException> gone = new CompletableFuture<>();
        Build a = echo("a");
        Build b = start("b", port(Ports.take()), "same", (_, reply) -> {
            reply.write(1);
            reply.flush();
            Uninterruptibles.awaitUninterruptibly(closed);
            try {
                while (true) {
                    reply.write(new byte[1 << 16]);
                }
            } catch (IOException e) {
                gone.complete(e);
            }
        });
        a.learn(b.card());
        b.learn(a.card());
        InputStream reply = a.peers().call(1, QUESTION);
        assertThat(reply.read()).isEqualTo(1);
        FutureTask<Integer> waiting = new FutureTask<>(reply::read);
        Thread.ofPlatform().start(waiting);

        reply.close();

        assertThat(waiting)
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableThat()
                .withCauseInstanceOf(SocketException.class);
        closed.countDown();
        assertThat(gone.get()).isNotNull();
    }

    @Test
    void callersWhoSendRubbishOrNothingDoNotKeepAPeerOut() throws IOException {
        int port = Ports.take();
        Build a = start("a", port(port), "same", this::answer);
        Build b = echo("b");
        a.learn(b.card());
        b.learn(a.card());
        for (int i = 0; i < 100; i++) {
            try (Socket rubbish = new Socket(InetAddress.ofLiteral(Ports.HOST), port)) {
                rubbish.getOutputStream().write(QUESTION);
            }
        }
        try (Socket _ = new Socket(InetAddress.ofLiteral(Ports.HOST), port)) {
            assertThat(b.ask(0, QUESTION)).isEqualTo(QUESTION);
        }
        assertThat(answered).hasValue(1);
    }

    @Test
    void aUsualPortThatIsTakenGivesWayToAFreeOneAndAChosenOneDoesNot() throws IOException {
        int port = Ports.take();
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.ofLiteral(Ports.HOST))) {
            Build a = start("a", new PeerPort(Ports.HOST, port, false, true), "same", this::answer);
            Build b = start("b", port(port), "same", this::answer);
            a.learn(b.card());
            b.learn(a.card());

            assertThat(b.card().address()).isNull();
            assertThat(b.ask(0, QUESTION)).isEqualTo(QUESTION);
        }
    }

    @Test
    void thePortFollowsFromTheMembers() {
        String member = Ports.HOST + ":27018";

        assertThat(PeerPort.beside(member).address()).isEqualTo("127.0.0.1:64018");
        assertThat(PeerPort.beside("[::1]:16001").address()).isEqualTo("[::1]:61001");
        assertThat(PeerPort.beside(member, HostAndPort.fromString(":9478"))).isEqualTo(port(9478));
        assertThat(PeerPort.beside(member, HostAndPort.fromString("0.0.0.0:9478")))
                .isEqualTo(new PeerPort(Ports.HOST, 9478, true, false));
    }

    private void answer(byte[] request, OutputStream reply) throws IOException {
        answered.incrementAndGet();
        reply.write(request);
    }

    private Build echo(String host) {
        return start(host, port(Ports.take()), "same", this::answer);
    }

    private static PeerPort port(int number) {
        return new PeerPort(Ports.HOST, number, false, false);
    }

    private Build start(String host, PeerPort port, String terms, Peers.Handler handler) {
        CompletableFuture<PeerCard> card = new CompletableFuture<>();
        TlsPeers peers = new TlsPeers(new PeerSettings(HOSTS, host, port, terms), card::complete);
        started.add(peers);
        peers.serve(handler);
        return new Build(peers, Futures.getUnchecked(card));
    }
}
