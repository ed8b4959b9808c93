package cutline.restore.protocol;

import cutline.base.ClusterTime;
import java.util.function.Supplier;

/**
 * Deletes the documents that were erased on request and that a restore has brought back. It comes after the proof, so the restore
 * is exact first. {@code own} tries the target's store, and so is asked only when that is needed.
 */
public interface ErasureStep {
    ErasureStep NONE = new ErasureStep() {
        @Override
        public boolean isNeeded(Supplier<TargetArchive> own) {
            return false;
        }

        @Override
        public String run(Supplier<TargetArchive> own, ClusterTime blockedAt) {
            return "";
        }
    };

    /** Only the first call reads the stores. */
    boolean isNeeded(Supplier<TargetArchive> own);

    /** It can be repeated, and returns a sentence for the operator. */
    String run(Supplier<TargetArchive> own, ClusterTime blockedAt);
}
