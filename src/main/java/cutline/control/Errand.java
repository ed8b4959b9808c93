package cutline.control;

import cutline.archive.Group;
import java.time.Duration;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * A share of a command's reading that one agent of a group does for it. It changes nothing, so it needs no lock and no fence,
 * and the command does itself whatever the agents leave undone.
 *
 * @param id the same for all the shares of one command
 * @param question sealed, as is the {@code answer}
 * @param agent the one that has taken it
 * @param done how many bytes it has read
 */
public record Errand(
        String id,
        String kind,
        BsonDocument question,
        @Nullable String agent,
        long done,
        @Nullable BsonDocument answer) {
    /** Both sides write at least this often, to show that they are there. */
    public static final Duration HEARTBEAT = Duration.ofSeconds(2);

    private static final Duration ABANDONED_AFTER = Duration.ofSeconds(30);

    public record Asker(String kind) {}

    /** Named by id. */
    public static Rows<Errand> rows(Control control, Group group) {
        return new Rows<>(control.table(), "errand/" + group.id() + "/", Errand.class);
    }

    /** The commands' heartbeats, named by id. */
    public static Rows<Asker> askers(Control control) {
        return new Rows<>(control.table(), "errand-asker/", Asker.class);
    }

    /** For an errand's row, or an asker's. */
    public static boolean isAbandoned(Row<?> row) {
        return row.age().compareTo(ABANDONED_AFTER) > 0;
    }

    /** To take it or to delete it. It is not decoded, so that a later release's cannot stop an agent's reading. */
    static boolean needsAnAgent(Row<BsonDocument> row) {
        return !row.value().containsKey("agent") || isAbandoned(row);
    }

    public Errand heldBy(String host, long bytes, @Nullable BsonDocument result) {
        return new Errand(id, kind, question, host, bytes, result);
    }
}
