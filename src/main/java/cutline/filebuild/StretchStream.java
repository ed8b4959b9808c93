package cutline.filebuild;

import cutline.base.CheckedBytes;
import cutline.base.Records;
import cutline.filebuild.sort.RunTransfer;
import java.io.DataInput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** How a stretch goes from one member to another: a head and a body for each item of its {@link Offer}. Every byte is checked. */
public final class StretchStream {
    private static final Duration WAITING_EVERY = Duration.ofMillis(250);

    public enum Kind {
        BATCH,
        RUN,
        RESULT,
        WITHDRAWN,
        /** The sender waits for its builder, so the time until the next head says nothing about the link. */
        WAITING
    }

    public record Head(Kind kind, int collection, int table) {}

    /** What a receiver is told as it reads. */
    interface Listener {
        void waiting(boolean isWaiting);

        void partArrived();
    }

    private StretchStream() {}

    /** Returns false if the offer was withdrawn. Nothing may follow then. */
    static boolean send(Optional<Offer> found, DataOutputStream out) throws IOException {
        for (int place = 0; ; place++) {
            switch (found.isPresent() ? await(found.get(), place, out) : new Offer.Withdrawn()) {
                case Offer.OfBatch part -> {
                    write(new Head(Kind.BATCH, part.collection(), part.table()), out);
                    part.file().send(part.batch(), out);
                }
                case Offer.OfRun part -> {
                    write(new Head(Kind.RUN, part.collection(), part.table()), out);
                    RunTransfer.send(part.run(), part.spillFile(), out);
                }
                case Offer.Result result -> {
                    write(new Head(Kind.RESULT, 0, 0), out);
                    CheckedBytes.write(out, result.bytes());
                    return true;
                }
                case Offer.Withdrawn _ -> {
                    write(new Head(Kind.WITHDRAWN, 0, 0), out);
                    return false;
                }
            }
        }
    }

    /**
     * Empty if the stretch was withdrawn, or is no longer wanted. An {@link IOException} is the fault of the stream or its sender,
     * and any other is this member's own.
     */
    static Optional<StretchResult> receive(DataInput in, Receiver.Incoming into, Listener listener) throws IOException {
        while (into.isWanted()) {
            Head head = Records.fromBytes(CheckedBytes.read(in), Head.class);
            listener.waiting(head.kind == Kind.WAITING);
            switch (head.kind) {
                case BATCH -> into.addBatch(head.collection, head.table, in);
                case RUN -> into.addRun(head.collection, head.table, in);
                case RESULT -> {
                    return Optional.of(Records.fromBytes(CheckedBytes.read(in), StretchResult.class));
                }
                case WITHDRAWN -> {
                    return Optional.empty();
                }
                case WAITING -> {
                    continue;
                }
            }
            listener.partArrived();
        }
        return Optional.empty();
    }

    private static Offer.Item await(Offer offer, int place, DataOutputStream out) throws IOException {
        Offer.Item item = offer.await(place, Duration.ZERO);
        while (item == null) {
            write(new Head(Kind.WAITING, 0, 0), out);
            out.flush();
            item = offer.await(place, WAITING_EVERY);
        }
        return item;
    }

    private static void write(Head head, DataOutputStream out) throws IOException {
        CheckedBytes.write(out, Records.toBytes(head));
    }
}
