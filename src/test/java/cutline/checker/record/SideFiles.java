package cutline.checker.record;

import java.util.List;

/** What restores by files had left on the members, once the agents had had time to tidy. */
public record SideFiles(List<String> left) {}
