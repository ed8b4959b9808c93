package cutline.checker.record;

/**
 * A restore of one collection that no client uses, and what {@code verify} said of it at each stage.
 *
 * @param documents how many the collection had at the time restored
 */
public record Drill(int documents, Command ofDamaged, Command restore, Command ofRestored, Command list) {}
