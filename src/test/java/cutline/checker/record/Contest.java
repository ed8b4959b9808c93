package cutline.checker.record;

import java.util.List;

/** Commands that competed for the lock, with no cancel among them. Their backups are too slow to finish. */
public record Contest(List<Command> rivals) {}
