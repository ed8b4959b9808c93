package cutline.checker.record;

import java.util.List;

/** The undos of one piece of damage, the last of which was done, and the documents that were then not as they should be. */
public record UndoneDamage(List<Operation> undos, List<String> wrong) {}
