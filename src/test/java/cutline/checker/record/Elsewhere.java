package cutline.checker.record;

/** A restore from the store alone into a new cluster of another shape, and what that cluster then held. */
public record Elsewhere(Operation operation, Picture target, Picture after) {}
