package cutline.copy;

import cutline.base.ClusterTime;

/** For a run of {@code copy} that must have nothing to warn of. */
public final class Unwarned implements StoreCopy.Watcher {
    @Override
    public void progress(long bytesDone, long bytesFound) {}

    @Override
    public void warn(String message) {
        throw new AssertionError(message);
    }

    @Override
    public void beforeReplacing(ClusterTime copyEnd, ClusterTime sourceFloor) {
        throw new AssertionError("the copy's times have expired");
    }
}
