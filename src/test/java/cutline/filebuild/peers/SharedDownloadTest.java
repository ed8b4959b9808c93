package cutline.filebuild.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Damaged;
import cutline.base.Parallel;
import cutline.control.ManualClock;
import cutline.filebuild.peers.PeerCipher.Question;
import cutline.filebuild.peers.RangeOwner.Delivered;
import cutline.filebuild.peers.RangeOwner.Withheld;
import cutline.lab.sandbox.Ports;
import cutline.store.MemoryStore;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SharedDownloadTest {
    private static final int RANGE = 64 << 10;
    private static final int RANGES = 90;
    private static final byte[] SECRET = {1, 2, 3};

    private final byte[] object = new byte[RANGE * RANGES];
    private final MemoryStore store = new MemoryStore();
    private final ManualClock clock = new ManualClock();
    private final List<String> addresses =
            Stream.generate(() -> Ports.HOST + ":" + Ports.take()).limit(3).toList();
    private final List<ObjectStore> started = new ArrayList<>();

    SharedDownloadTest() {
        new Random(1).nextBytes(object);
        store.putIfAbsent("run", object);
        store.resetCounts();
    }

    @AfterEach
    void stop() {
        started.forEach(ObjectStore::close);
    }

    @Test
    void theStoreServesEachByteOnceToThreeBuilds() {
        List<ObjectStore> builds = List.of(start(0, SECRET), start(1, SECRET), start(2, SECRET));

        Parallel.forEach(3, builds, build -> read(build, 0, RANGES));

        assertThat(store.bytesRead()).isEqualTo(object.length);
    }

    @Test
    void thoseThatRemainStillShareWhenOneIsLost() {
        List<ObjectStore> builds = List.of(start(0, SECRET), start(1, SECRET), start(2, SECRET));
        Parallel.forEach(3, builds, build -> read(build, 0, RANGES / 2));

        builds.getLast().close();
        Parallel.forEach(2, builds.subList(0, 2), build -> read(build, RANGES / 2, RANGES));

        assertThat(store.bytesRead()).isEqualTo(object.length);
    }

    @Test
    void aPeerThatNeverAnswersIsPassedOver() throws IOException {
        int port = Integer.parseInt(addresses.get(1).substring(Ports.HOST.length() + 1));
        try (ServerSocket _ = new ServerSocket(port, 50, InetAddress.getLoopbackAddress())) {
            read(start(0, SECRET), 0, RANGES);
        }

        assertThat(store.bytesRead()).isEqualTo(object.length);
    }

    @Test
    void aBuildWithAnotherSecretGetsNothingFromItsPeers() {
        read(start(0, SECRET), 0, RANGES);
        read(start(1, new byte[] {9}), 0, RANGES);

        assertThat(store.bytesRead()).isEqualTo(2L * object.length);
    }

    @Test
    void anAnswerOpensOnlyWithItsOwnQuestion() throws GeneralSecurityException {
        PeerCipher cipher = new PeerCipher(PeerGroup.of("a", List.of(), SECRET, "restore"));
        byte[] question = cipher.seal(new Question("a", range(0)));
        byte[] answer = cipher.sealAnswer(object, question);

        assertThat(cipher.openAnswer(answer, question)).isEqualTo(object);
        assertThatThrownBy(() -> cipher.openAnswer(answer, cipher.seal(new Question("a", range(1)))))
                .isInstanceOf(GeneralSecurityException.class);
        assertThatThrownBy(() -> new PeerCipher(PeerGroup.of("a", List.of(), SECRET, "another")).openQuestion(question))
                .isInstanceOf(GeneralSecurityException.class);
    }

    @Test
    void aBadReplyThatAnOwnerHoldsIsReadAgainFromTheStore() {
        List<ObjectStore> builds = List.of(start(0, SECRET), start(1, SECRET), start(2, SECRET));
        store.overwrite("run", new byte[object.length]);
        builds.getFirst().getRange("run", 0, RANGE);
        store.overwrite("run", object);

        ObjectStore late = builds.get(1);
        byte[] read = late.reread(() -> {
            byte[] bytes = late.getRange("run", 0, RANGE);
            if (Arrays.equals(bytes, new byte[RANGE])) {
                throw new Damaged("run", "a block fails its checksum");
            }
            return bytes;
        });

        assertThat(read).isEqualTo(Arrays.copyOf(object, RANGE));
    }

    @Test
    void theStoresOwnErrorReachesEveryBuild() {
        for (ObjectStore build : List.of(start(0, SECRET), start(1, SECRET), start(2, SECRET))) {
            assertThatThrownBy(() -> build.getRange("gone", 0, RANGE)).isInstanceOf(MissingObject.class);
        }
    }

    @Test
    void aBuildThatIsAheadWaitsForOneThatFollowsButNotForEver() {
        HeldRanges held = new HeldRanges(store, List.of("fast", "slow"), 2L * RANGE, clock);
        take(held, "fast", 0);
        take(held, "fast", 1);
        assertThat(held.ask("fast", range(2))).isEqualTo(Withheld.ASK_AGAIN);
        assertThat(held.ask("slow", range(9))).isEqualTo(Withheld.ASK_THE_STORE);

        take(held, "slow", 0);
        take(held, "fast", 2);
        assertThat(held.ask("fast", range(3))).isEqualTo(Withheld.ASK_AGAIN);

        clock.sleep(HeldRanges.PATIENCE);
        IntStream.range(3, 9).forEach(next -> take(held, "fast", next));
        assertThat(store.bytesRead()).isEqualTo(9L * RANGE);
    }

    @Test
    void aBuildThatIsFarBehindDoesNotCrowdOutThoseThatShare() {
        HeldRanges held = new HeldRanges(store, List.of("first", "second", "behind"), 2L * RANGE, clock);
        clock.sleep(HeldRanges.PATIENCE);

        for (int next = 0; next < 20; next++) {
            take(held, "behind", next);
            take(held, "first", 40 + next);
            take(held, "second", 40 + next);
        }

        assertThat(store.bytesRead()).isEqualTo(40L * RANGE);
    }

    private static void take(HeldRanges held, String asker, int number) {
        // A busy machine may be slow to fetch.
        assertThat(Stream.generate(() -> held.ask(asker, range(number)))
                        .limit(30)
                        .anyMatch(Delivered.class::isInstance))
                .isTrue();
    }

    private static StoredRange range(int number) {
        return new StoredRange("run", (long) number * RANGE, RANGE);
    }

    private ObjectStore start(int number, byte[] secret) {
        String self = addresses.get(number);
        List<String> others =
                addresses.stream().filter(other -> !other.equals(self)).toList();
        started.add(SharedDownload.of(store, PeerGroup.of(self, others, secret, "restore"), object.length, clock));
        return started.getLast();
    }

    private void read(ObjectStore build, int from, int to) {
        Parallel.forEach(
                4,
                IntStream.range(from, to).boxed().toList(),
                number -> assertThat(build.getRange("run", (long) number * RANGE, RANGE))
                        .isEqualTo(Arrays.copyOfRange(object, number * RANGE, (number + 1) * RANGE)));
    }
}
