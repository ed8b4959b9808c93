package cutline.filebuild;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.filebuild.peers.PeerCard;
import cutline.filebuild.peers.PeerDirectory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CardExchangeTest {
    private final Map<String, PeerCard> published = new ConcurrentSkipListMap<>();

    /** Its first calls fail, as during an election. */
    private final PeerDirectory directory = new PeerDirectory() {
        private int failuresLeft = 2;

        @Override
        public void publish(PeerCard card) {
            if (failuresLeft-- > 0) {
                throw new IllegalStateException("no primary");
            }
            published.put(card.host(), card);
        }

        @Override
        public List<PeerCard> cards() {
            return List.copyOf(published.values());
        }
    };

    @Test
    @Timeout(60)
    void aBuildLearnsOfAPeerThatComesLateAndOfItsNextKey() throws InterruptedException {
        PeerCard own = card("a", "own");
        BlockingQueue<List<PeerCard>> told = new LinkedBlockingQueue<>();
        Thread exchange = Thread.ofPlatform().daemon().start(new CardExchange(directory, own, told::add));
        assertThat(told.take()).containsExactly(own);

        for (String key : List.of("first", "second")) {
            published.put("b", card("b", key));
            assertThat(told.take()).containsExactly(own, card("b", key));
        }

        exchange.interrupt();
        exchange.join();
        assertThat(told).isEmpty();
    }

    private static PeerCard card(String host, String key) {
        return new PeerCard(host, null, key, "");
    }
}
