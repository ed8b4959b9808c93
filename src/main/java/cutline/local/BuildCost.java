package cutline.local;

import java.time.Duration;

/** The processor time that a build's process took, for documents of that many bytes. */
public record BuildCost(Duration processor, long bytes) {
    public static final BuildCost NONE = new BuildCost(Duration.ZERO, 0);
}
