package cutline.filebuild;

import cutline.filebuild.peers.PeerCard;
import cutline.filebuild.peers.PeerDirectory;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The agent's side of {@link cutline.filebuild.peers.TlsPeers}: it publishes its build's card, and tells it of the others'. */
record CardExchange(PeerDirectory directory, PeerCard own, Consumer<List<PeerCard>> tell) implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(CardExchange.class);

    /** A group's builds mostly start together, so the pause grows from the first to the longest. */
    private static final Duration FIRST_PAUSE = Duration.ofMillis(50);

    private static final int MOST_PAUSES = 20;

    /** Until its thread is interrupted. */
    @Override
    public void run() {
        boolean isPublished = false;
        List<PeerCard> told = List.of();
        for (int look = 1; !Thread.currentThread().isInterrupted(); look = Math.min(look + 1, MOST_PAUSES)) {
            try {
                if (!isPublished) {
                    directory.publish(own);
                    isPublished = true;
                }
                List<PeerCard> cards = directory.cards();
                if (!cards.equals(told)) {
                    tell.accept(cards);
                    told = cards;
                }
            } catch (RuntimeException e) {
                LOG.debug("could not reach the cards of the group's builds", e);
            }
            try {
                Thread.sleep(FIRST_PAUSE.multipliedBy(look));
            } catch (InterruptedException _) {
                return;
            }
        }
    }
}
