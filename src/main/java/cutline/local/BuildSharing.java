package cutline.local;

import cutline.filebuild.BuildPlan;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuiltFiles;
import cutline.filebuild.peers.PeerDirectory;
import cutline.filebuild.peers.PeerSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** How a {@link LocalRestore} divides its build with others that restore the same collections at the same time. */
public interface BuildSharing {
    BuildSharing ALONE = new BuildSharing() {};

    /** The request that all follow. It may write other collections than {@code own}. {@code plan} is asked only of the first. */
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

    /** A folder on the same disk that outlasts this process, so that the next one goes on from the build's saved progress. */
    default Optional<Path> lastingFolder() {
        return Optional.empty();
    }

    /** This build has ended, after {@code took}. Until this returns, the others can still read its files. It may refuse them. */
    default void finish(BuildRequest request, BuiltFiles built, Duration took) {}
}
