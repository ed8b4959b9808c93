package cutline.wiredtiger.swap;

import cutline.base.Refused;
import cutline.wiredtiger.Compressor;
import cutline.wiredtiger.CorruptFile;
import cutline.wiredtiger.TableReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** A finished table file, somewhere within the data folder. A swap moves it away. */
public record PreparedTable(Path file, String checkpoint) {
    /**
     * Reads it all. A server would find damage only when it needed that page, and then abort.
     *
     * @throws Refused if it has changed since it was written, or cannot be read
     */
    public void requireIntact(Compressor compressor, Runnable afterEachBlock) {
        try {
            TableReader.checkBlocks(file, compressor, checkpoint, afterEachBlock);
        } catch (CorruptFile | UncheckedIOException damage) {
            throw new Refused("a built file has been damaged: " + damage.getMessage());
        }
    }
}
