package cutline.checker.record;

/** What {@code explain} said of an operation, during it or after it. */
public record Explained(Operation operation, Command answer) {}
