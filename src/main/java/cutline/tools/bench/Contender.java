package cutline.tools.bench;

import java.nio.file.Path;

/** A backup tool under test. */
public interface Contender {
    String name();

    /** Starts a cluster in {@code folder}, takes the job's steps that this tool can, and stops everything. */
    void run(BenchJob job, Path folder, Scoreboard scoreboard);
}
