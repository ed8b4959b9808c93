package cutline.control;

import org.jspecify.annotations.Nullable;

/**
 * A member that holds data, as its group's configuration has it.
 *
 * @param unlikeItsGroup such as "is delayed by 60 s"; null if it holds what the others hold
 */
public record ConfiguredMember(
        String host, boolean votes, @Nullable String unlikeItsGroup) {}
