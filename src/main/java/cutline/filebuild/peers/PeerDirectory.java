package cutline.filebuild.peers;

import java.util.List;

/** Where the agents of one group keep their builds' cards for one restore. Any call may fail, and can be repeated. */
public interface PeerDirectory {
    PeerDirectory NONE = new PeerDirectory() {
        @Override
        public void publish(PeerCard card) {}

        @Override
        public List<PeerCard> cards() {
            return List.of();
        }
    };

    /** It replaces the card of that member's earlier build. */
    void publish(PeerCard card);

    List<PeerCard> cards();
}
