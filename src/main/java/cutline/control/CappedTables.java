package cutline.control;

import cutline.archive.Group;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The two capped tables. Nothing depends on them for safety, so writing to one never throws. */
public interface CappedTables {
    /** Wakes every agent, which then reads the rows that concern it. */
    void ring(String reason);

    /** The same for news that only the agents of {@code group} need. */
    default void ring(Group group, String reason) {
        ring(reason);
    }

    /** Adds a line to the history that operators read. {@code job} is an operation's id, or a standing job's name. */
    void post(String job, String source, String message);

    /**
     * Posts what an auditor asks about: an operation's start or end, a change of settings, or a deletion. The status page,
     * which has no login, shows {@code summary}. So only {@code detail} may quote the server.
     */
    default void audit(String job, String source, String summary, @Nullable String detail) {
        post(job, source, summary);
    }

    /** The last {@code count} of those, oldest first, and without their details. */
    default List<Event> audited(int count) {
        return List.of();
    }

    /** The newest events of all jobs, oldest first. */
    List<Event> events();
}
