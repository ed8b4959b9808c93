package cutline.checker.record;

import java.util.List;
import java.util.Set;

/** The numbers of the customers that one command gave back after {@code forget}, beside those that it should have. */
public record Erasure(Command command, Set<Integer> owed, List<Integer> given) {}
