package cutline.local;

import cutline.filebuild.BuildPlan;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.peers.PeerDirectory;
import cutline.filebuild.peers.PeerSettings;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** How a {@link LocalRestore} divides its build with others that restore the same collections at the same time. */
public interface BuildSharing {
    BuildSharing ALONE = new BuildSharing() {};

    /** {@code plan} is asked only if no other has planned yet. */
    default BuildRequest divide(BuildRequest own, Supplier<BuildPlan> plan) {
        return own;
    }

    /** Empty if it builds alone. */
    default Optional<PeerSettings> settingsFor(BuildRequest request) {
        return Optional.empty();
    }

    default PeerDirectory directory() {
        return PeerDirectory.NONE;
    }

    /** This build has ended, after {@code took}. Until this returns, the others can still read its files. */
    default void lingerAfter(Duration took) {}
}
