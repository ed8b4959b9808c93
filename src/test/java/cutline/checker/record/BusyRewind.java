package cutline.checker.record;

import java.util.List;

/**
 * A large rewind of one collection that a client kept writing to.
 *
 * @param restored how many of the {@code owed} documents are as they were
 * @param takenBack what {@code get} said of acknowledged inserts that are gone, each at its own time
 */
public record BusyRewind(Operation operation, long owed, long restored, List<Command> takenBack) {}
