package cutline.control;

import java.util.List;

/** The two capped tables. Nothing depends on them for safety, so writing to one never throws. */
public interface CappedTables {
    /** Wakes every agent, which then reads the rows that concern it. */
    void ring(String reason);

    /** Adds a line to the history that operators read. {@code job} is an operation's id, or a standing job's name. */
    void post(String job, String source, String message);

    /** The newest events of all jobs, oldest first. */
    List<Event> events();
}
