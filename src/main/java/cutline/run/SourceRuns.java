package cutline.run;

import java.util.List;
import java.util.UUID;

/** Runs that are read beside a collection's own, as they have the same ids under {@code collection}. They may be in another store. */
public record SourceRuns(RunReader reader, List<RunRef> runs, UUID collection) {}
