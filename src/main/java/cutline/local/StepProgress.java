package cutline.local;

/** Hears how far the current step has come, from any thread. */
@FunctionalInterface
public interface StepProgress {
    /** @param bytesTotal an estimate, or 0 if there is none */
    void update(String doing, long bytesDone, long bytesTotal);
}
