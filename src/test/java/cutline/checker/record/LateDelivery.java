package cutline.checker.record;

import java.util.List;

/** A restore's commands that arrived long after it had ended, with the cluster just before and after that. */
public record LateDelivery(List<String> commands, Picture before, Picture after) {}
