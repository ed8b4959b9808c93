package cutline.wiredtiger.swap;

import cutline.base.Refused;
import cutline.wiredtiger.BlockCheck;
import cutline.wiredtiger.Compressor;
import cutline.wiredtiger.CorruptFile;
import cutline.wiredtiger.TableDisk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongConsumer;

/** A finished table file, somewhere within the data folder. A swap moves it away. */
public record PreparedTable(Path file, String checkpoint) {
    private static final int READS_AT_ONCE = 4;

    /**
     * Reads it all. A server would find damage only when it needed that page, and then abort.
     *
     * @throws Refused if it has changed since it was written, or cannot be read
     */
    public void requireIntact(Compressor compressor, TableDisk buffers, LongConsumer onRead) {
        Optional<String> damage;
        try {
            damage = new BlockCheck(file, compressor, buffers, READS_AT_ONCE, onRead).findDamage(checkpoint);
        } catch (CorruptFile | UncheckedIOException unreadable) {
            damage = Optional.of(String.valueOf(unreadable.getMessage()));
        }
        if (damage.isPresent()) {
            throw new Refused("a built file has been damaged: " + damage.get());
        }
    }
}
