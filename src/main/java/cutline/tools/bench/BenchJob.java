package cutline.tools.bench;

import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.ClusterSpec;
import java.util.Set;

/** What every contender is asked to do. {@code writes} is how many go into the log after the full backup. */
public record BenchJob(ClusterSpec cluster, Tollmere data, int writes, Set<Step> steps) {}
