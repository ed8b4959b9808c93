package cutline.checker.record;

import java.util.Set;

/** An undo of one tenant's deletes in several collections, with the documents that must be there afterwards and those that are. */
public record Tenant(Command undo, Set<String> owed, Set<String> found) {}
