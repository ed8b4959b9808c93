package cutline.archive;

import cutline.base.ClusterTime;
import cutline.run.Key;
import java.util.List;

/**
 * A layer or base that is partly written. No reader uses it.
 *
 * @param inputs the manifests of the layers being merged, or of the base being folded
 * @param time the newest effective time that it will hold
 * @param manifest the runs written so far
 * @param next the first key that is still to be written
 */
public record Draft(List<String> inputs, ClusterTime time, String manifest, Key next) {}
