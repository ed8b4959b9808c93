package cutline.filebuild;

import cutline.base.Failure;
import cutline.base.Records;
import cutline.base.Refused;
import java.util.Base64;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What an agent and its build's process tell each other, one message to a line. */
public final class BuildMessages {
    /** The JVM itself may print other lines. */
    private static final String PREFIX = "message ";

    private BuildMessages() {}

    /** The agent's first message. */
    public record Start(BuildRequest request, BuildSettings settings, String folder) {}

    /** Every later one. */
    public record Limit(double share) {}

    /** The build's, until one that has an {@code end}. */
    public record Report(BuildProgress progress, @Nullable End end, String reason) {
        static Report of(BuildProgress progress, Throwable thrown) {
            return switch (thrown) {
                case Refused refused -> new Report(progress, End.REFUSED, String.valueOf(refused.getMessage()));
                case Failure failure -> new Report(progress, End.FAILED, String.valueOf(failure.getMessage()));
                default -> new Report(progress, End.INTERRUPTED, thrown.toString());
            };
        }
    }

    public enum End {
        DONE,
        REFUSED,
        FAILED,
        /** Starting again may mend it. */
        INTERRUPTED
    }

    static String toLine(Record message) {
        return PREFIX + Base64.getEncoder().encodeToString(Records.toBytes(message));
    }

    static <T extends Record> Optional<T> fromLine(String line, Class<T> type) {
        return line.startsWith(PREFIX)
                ? Optional.of(Records.fromBytes(Base64.getDecoder().decode(line.substring(PREFIX.length())), type))
                : Optional.empty();
    }
}
