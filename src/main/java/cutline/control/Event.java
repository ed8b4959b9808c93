package cutline.control;

import java.time.Instant;

/** Something that {@code source}, an agent's member or a user, did or saw. {@code at} is from the database's clock. */
public record Event(Instant at, String job, String source, String message) {}
