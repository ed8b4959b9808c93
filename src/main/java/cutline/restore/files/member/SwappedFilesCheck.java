package cutline.restore.files.member;

import cutline.base.Clock;
import cutline.base.DurableFiles;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.wiredtiger.BlockCheck;
import cutline.wiredtiger.CorruptFile;
import cutline.wiredtiger.TableDisk;
import cutline.wiredtiger.swap.MemberFolder;
import cutline.wiredtiger.swap.SwappedTable;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads files again after their swap, while the server uses them. The server reuses the blocks of older checkpoints, so a
 * wrong block is damage only if its checkpoint is still the newest afterwards. The check stays at a damaged block, and goes
 * on if the table is dropped or no longer has it.
 */
public final class SwappedFilesCheck extends BackgroundCheck {
    private static final String LIST_PREFIX = "unchecked-";

    private static final Logger LOG = LoggerFactory.getLogger(SwappedFilesCheck.class);
    private static final Duration LOOK_AGAIN_AFTER = Duration.ofSeconds(1);
    private static final Duration AT_DAMAGE = Duration.ofSeconds(10);

    /** The member's clients need the disk too, as its caches are cold. */
    private static final int READS_AT_ONCE = 1;

    /** One swap's tables. It is deleted when all have passed. */
    public record Unchecked(List<SwappedTable> tables) {}

    private final Path data;
    private final List<Path> lists;
    private final Runnable takeCheckpoint;
    private final Clock clock;

    SwappedFilesCheck(Path data, List<Path> lists, Runnable takeCheckpoint, Clock clock) {
        this.data = data;
        this.lists = lists;
        this.takeCheckpoint = takeCheckpoint;
        this.clock = clock;
    }

    /** Harmless if the swap is then not made: the tables are checked as they are. */
    public static void noteDue(Path side, List<SwappedTable> tables) {
        DurableFiles.write(side.resolve(LIST_PREFIX + UUID.randomUUID()), Records.toBytes(new Unchecked(tables)));
    }

    /** The lists of {@link #noteDue} that have not passed yet. */
    public static List<Path> dueIn(Path side) {
        return Stream.ofNullable(side.toFile().listFiles())
                .flatMap(Arrays::stream)
                .filter(child -> child.getName().startsWith(LIST_PREFIX)
                        && !child.getName().endsWith(".tmp"))
                .map(File::toPath)
                .toList();
    }

    /** For a data folder that no server is using. */
    public static MemberDisk.RunningCheck ofStopped(Path data, Path side, Clock clock) {
        return new SwappedFilesCheck(data, dueIn(side), () -> {}, clock).start();
    }

    @Override
    void run(TableDisk buffers) {
        try {
            for (Path list : lists) {
                for (SwappedTable table : Records.fromBytes(Files.readAllBytes(list), Unchecked.class)
                        .tables()) {
                    check(table, buffers);
                    found(Optional.empty());
                }
                Files.deleteIfExists(list);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void check(SwappedTable table, TableDisk buffers) {
        Path file = data.resolve(table.file());
        BlockCheck blocks = new BlockCheck(file, table.compressor(), buffers, READS_AT_ONCE, this::count);
        Optional<String> checkpoint = Optional.of(table.checkpoint());
        boolean suspected = false;
        while (checkpoint.isPresent() && Files.exists(file)) {
            count(0);
            try {
                Optional<String> damage = blocks.findDamage(checkpoint.get());
                if (damage.isEmpty()) {
                    return;
                }
                Optional<String> newest = new MemberFolder(data).checkpointOf(table.file());
                if (!newest.equals(checkpoint)) {
                    checkpoint = newest;
                } else if (suspected) {
                    found(damage);
                    clock.sleep(AT_DAMAGE);
                } else {
                    // A wrong verdict costs an initial sync, so it is tried against metadata that was written since.
                    suspected = true;
                    takeCheckpoint.run();
                }
            } catch (CorruptFile unknown) {
                LOG.warn("leaves the rest of a table to the server's own checksums: {}", unknown.getMessage());
                return;
            } catch (Refused | UncheckedIOException changing) {
                LOG.debug("will look at {} again", file, changing);
                clock.sleep(LOOK_AGAIN_AFTER);
            }
        }
    }
}
