package cutline.wiredtiger.swap;

import java.nio.file.Path;
import java.util.List;

/**
 * What is done behind the barrier. It is saved before the barrier goes up, so that any later agent can finish it.
 *
 * @param leavesData false if the server is to find an empty folder
 */
public record FolderChange(List<FileMove> moves, boolean leavesData) {
    /** Paths are relative to the data folder, which a container may mount elsewhere next time. */
    public record FileMove(String from, String to, long bytes) {
        static FileMove of(Path dataFolder, Path from, Path to) {
            return new FileMove(
                    dataFolder.relativize(from).toString(),
                    dataFolder.relativize(to).toString(),
                    from.toFile().length());
        }
    }
}
