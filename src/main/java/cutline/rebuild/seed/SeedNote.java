package cutline.rebuild.seed;

import java.nio.file.Path;
import java.util.Optional;

/**
 * Kept in the agent's state folder, so that another agent goes on, also while the member is down.
 *
 * @param opening true from before the member is first asked to stop
 */
public record SeedNote(String operation, String dataFolder, boolean opening) {
    public interface Keeper {
        Optional<SeedNote> read();

        void write(SeedNote note);

        void forget();
    }

    SeedFolder folder() {
        return new SeedFolder(Path.of(dataFolder));
    }
}
