package cutline.filebuild.peers;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** How one build reaches the other builds of its group. Members are numbered from 0, in an order that all of them share. */
public interface Peers {
    /** A group of one. */
    Peers NONE = new Peers() {
        @Override
        public int members() {
            return 1;
        }

        @Override
        public int self() {
            return 0;
        }

        @Override
        public void serve(Handler handler) {}

        @Override
        public InputStream call(int member, byte[] request) throws IOException {
            throw new IOException("this build has no peers");
        }
    };

    /** How many there are, counting this one and any that are down. It never changes. */
    int members();

    int self();

    /** Called at most once. It does not fail: if the port cannot be opened, nobody calls. */
    void serve(Handler handler);

    /**
     * Sends {@code request}, of at most 1 MB, and returns the reply as it comes. Many calls may be open at once. A member may be
     * out of reach at first and come later, or come back as a new process.
     *
     * <p>This and each read may fail at any time, and a reply may end early. A peer that stays silent for some seconds is a failure.
     * Closing the stream, from any thread and without blocking, ends the call and fails a read that waits.
     */
    InputStream call(int member, byte[] request) throws IOException;

    interface Handler {
        /**
         * Has a thread of its own, and may go on for a whole build. Writes block while the caller does not read, and fail once it
         * has gone. What is written need not be sent before a flush.
         */
        void answer(byte[] request, OutputStream reply) throws IOException;
    }
}
