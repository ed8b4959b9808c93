package cutline.restore.files.member;

import cutline.base.Io;
import cutline.filebuild.BuiltFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The build of a restore that failed for want of its store, kept for the next try. It is only ever saved progress, which a
 * build empties unless it was asked for just the same.
 */
public record KeptBuild(Path folder) {
    static final String NAME = "kept";
    static final Duration KEPT_FOR = Duration.ofHours(6);

    public static KeptBuild in(Path dataFolder) {
        return new KeptBuild(dataFolder.resolve(LocalMemberDisk.SIDE_FOLDER).resolve(NAME));
    }

    /** The next build has the use of these too. */
    public long bytes() {
        return Stream.ofNullable(folder.toFile().listFiles())
                .flatMap(Arrays::stream)
                .mapToLong(File::length)
                .sum();
    }

    void takeFrom(Path build, Instant now) {
        if (Files.exists(build) && !Files.exists(folder)) {
            try {
                BuiltFiles.withdraw(build);
                Files.setLastModifiedTime(Files.move(build, folder), FileTime.from(now));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    void giveTo(Path build) {
        if (Files.exists(folder) && !Files.exists(build)) {
            Io.run(() -> Files.move(folder, build));
        }
    }

    boolean hasExpired(Instant now) {
        return Instant.ofEpochMilli(folder.toFile().lastModified())
                .plus(KEPT_FOR)
                .isBefore(now);
    }
}
