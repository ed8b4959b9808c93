package cutline.filebuild;

import com.google.common.primitives.Bytes;
import cutline.base.Defects;
import cutline.base.Failure;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.bson.RawDocument;
import cutline.filebuild.peers.PeerCard;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** What an agent and its build's process tell each other, one message to a line. */
public final class BuildMessages {
    private BuildMessages() {}

    /** The agent's first message, but for a {@link BuildNotice}. */
    public record Start(BuildRequest request, BuildSettings settings, String folder) {}

    /** The share of the time that the build may work from now on. */
    public record Limit(double share) {}

    /** The group's, each time that they change. A build tells its own as a {@link PeerCard}. */
    public record Cards(List<PeerCard> cards) {}

    /** A finished build says so several times a second, while a peer in reach lacks some of what it offers. */
    public record Serving() {}

    /** The build wants a {@link cutline.index.KeyServer} to run this. */
    public record Question(long number, byte[] command) {
        /** Only its top level is decoded, as the driver would change a document with odd names or text. */
        BsonDocument decoded() {
            RawBsonDocument raw = new RawBsonDocument(command);
            BsonDocument decoded = new BsonDocument();
            RawDocument.of(command).forEach(field -> decoded.put(field.name(), raw.get(field.name())));
            return decoded;
        }
    }

    /** @param joined the server's documents, end to end */
    public record Answer(long number, boolean refused, byte[] joined) {
        static Answer to(Question question, Optional<List<byte[]>> documents) {
            return new Answer(
                    question.number(),
                    documents.isEmpty(),
                    Bytes.concat(documents.orElse(List.of()).toArray(byte[][]::new)));
        }

        Optional<List<byte[]>> documents() {
            List<byte[]> documents = new ArrayList<>();
            for (int at = 0; at < joined.length; at += documents.getLast().length) {
                documents.add(new RawDocument(joined, at).copy());
            }
            return refused ? Optional.empty() : Optional.of(documents);
        }
    }

    /** The build's, until one that has an {@code end}. After {@link End#DONE} it may go on serving its peers. */
    public record Report(BuildProgress progress, @Nullable End end, String reason) {
        static Report of(BuildProgress progress, Throwable thrown) {
            return switch (thrown) {
                case Refused refused -> new Report(progress, End.REFUSED, String.valueOf(refused.getMessage()));
                case DuplicateInIndex twice -> new Report(progress, End.DUPLICATE, String.valueOf(twice.getMessage()));
                case Failure failure -> new Report(progress, End.FAILED, String.valueOf(failure.getMessage()));
                case RuntimeException defect
                when Defects.isOne(defect) -> new Report(progress, End.INTERRUPTED, Defects.describe(defect));
                default -> new Report(progress, End.INTERRUPTED, thrown.toString());
            };
        }
    }

    public enum End {
        DONE,
        REFUSED,
        FAILED,
        DUPLICATE,
        /** Starting again may mend it. */
        INTERRUPTED
    }

    /** The JVM itself may print other lines. */
    private static String prefix(Class<?> type) {
        return "message " + type.getSimpleName() + " ";
    }

    public static String toLine(Record message) {
        return prefix(message.getClass()) + Base64.getEncoder().encodeToString(Records.toBytes(message));
    }

    static void send(Record message, OutputStream to) throws IOException {
        to.write((toLine(message) + "\n").getBytes(StandardCharsets.UTF_8));
        to.flush();
    }

    static boolean holds(String line, Class<? extends Record> type) {
        return line.startsWith(prefix(type));
    }

    public static <T extends Record> Optional<T> fromLine(String line, Class<T> type) {
        return holds(line, type)
                ? Optional.of(Records.fromBytes(
                        Base64.getDecoder().decode(line.substring(prefix(type).length())), type))
                : Optional.empty();
    }
}
