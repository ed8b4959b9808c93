package cutline.restore.files.member;

import com.google.common.io.MoreFiles;
import cutline.base.DurableFiles;
import cutline.base.Refused;
import cutline.filebuild.BuiltCollection;
import cutline.filebuild.BuiltFiles;
import cutline.restore.files.BuiltTables;
import cutline.restore.files.member.MemberDisk.Freshness;
import cutline.wiredtiger.Compressor;
import cutline.wiredtiger.TableDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** Reads a finished build's files again before their swap. A pass is noted beside them, so that it outlives the agent. */
final class BuiltFilesCheck extends BackgroundCheck {
    /** It is written when the reading begins, and gets this name when that has passed. */
    private static final String PASSED = "checked";

    /** The first blocks of a longer build have waited long, however new the last are. */
    private static final Duration LONGEST_FRESH_BUILD = Duration.ofHours(1);

    private final Path folder;

    BuiltFilesCheck(Path folder) {
        this.folder = folder;
    }

    /** By the files' times alone. A reading counts if it ended within {@code goodFor} of {@code now}. */
    static Freshness freshness(Path folder, Instant now, Duration goodFor) {
        boolean checked = Files.exists(folder.resolve(PASSED));
        Path reading = checked ? folder.resolve(PASSED) : BuiltFiles.recordIn(folder);
        try {
            if (Duration.between(changed(reading), now).abs().compareTo(goodFor) > 0) {
                return Freshness.DOUBTFUL;
            }
            Instant read = Files.getLastModifiedTime(reading).toInstant();
            for (Path file : MoreFiles.listFiles(folder)) {
                Instant changed = changed(file);
                boolean touched = MoreFiles.getFileExtension(file).equals("wt") && changed.isAfter(read);
                if (touched || (!checked && changed.plus(LONGEST_FRESH_BUILD).isBefore(read))) {
                    return Freshness.DOUBTFUL;
                }
            }
        } catch (IOException _) {
            return Freshness.DOUBTFUL;
        }
        return checked ? Freshness.CHECKED : Freshness.FRESH;
    }

    /** Unlike the time of the last write, no program can set this one back. */
    private static Instant changed(Path file) throws IOException {
        return ((FileTime) Files.getAttribute(file, "unix:ctime")).toInstant();
    }

    @Override
    void run(TableDisk buffers) {
        Path begun = folder.resolve("checking");
        DurableFiles.write(begun, new byte[0]);
        try {
            BuiltFiles built = BuiltFiles.read(folder).orElseThrow(() -> new Refused("its build's result is damaged"));
            for (BuiltCollection collection : built.collections()) {
                BuiltTables.table(collection.records(), folder)
                        .requireIntact(Compressor.named(collection.compressor()), buffers, this::count);
                collection
                        .indexes()
                        .forEach(index -> BuiltTables.table(index.table(), folder)
                                .requireIntact(Compressor.NONE, buffers, this::count));
            }
            Files.move(begun, folder.resolve(PASSED), StandardCopyOption.ATOMIC_MOVE);
        } catch (Refused refusal) {
            found(Optional.of(String.valueOf(refusal.getMessage())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
