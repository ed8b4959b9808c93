package cutline.store.server;

import com.google.common.base.Utf8;
import cutline.base.PrivateFiles;
import cutline.store.ObjectFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.eclipse.jetty.http.HttpStatus;

/** Buckets as folders, which hold {@link ObjectFiles}. */
final class DataFolder {
    private static final String UPLOADS = ".uploads";
    private static final int MAX_KEY_BYTES = 1024;

    private final Path root;
    private final ObjectFiles files;

    DataFolder(Path directory) throws IOException {
        root = Files.createDirectories(directory, PrivateFiles.FOLDER).toRealPath();
        files = new ObjectFiles(Files.createDirectories(root.resolve(UPLOADS), PrivateFiles.FOLDER));
    }

    ObjectFiles files() {
        return files;
    }

    Path bucket(String name) {
        Path bucket = bucketPath(name);
        if (!Files.isDirectory(bucket)) {
            throw new S3Error(HttpStatus.NOT_FOUND_404, "NoSuchBucket", "there is no bucket " + name);
        }
        return bucket;
    }

    void createBucket(String name) throws IOException {
        files.makeFolder(bucketPath(name));
    }

    /** The only way from a client's text to a path. It never leaves {@code bucket}. */
    static Path resolve(Path bucket, String key) {
        if (Utf8.encodedLength(key) > MAX_KEY_BYTES) {
            throw S3Error.invalid("KeyTooLongError", "a key may have " + MAX_KEY_BYTES + " bytes");
        }
        Path file = ObjectFiles.resolve(bucket, key);
        if (ObjectFiles.crossesLink(bucket, file)) {
            throw S3Error.forbidden("AccessDenied", "symbolic links are not followed");
        }
        return file;
    }

    FileChannel open(Path file) throws IOException {
        return ObjectFiles.open(file)
                .orElseThrow(() -> new S3Error(HttpStatus.NOT_FOUND_404, "NoSuchKey", "there is no such key"));
    }

    private Path bucketPath(String name) {
        if (name.startsWith(".")) {
            throw S3Error.invalid("InvalidBucketName", "a bucket's name may not start with a dot");
        }
        return resolve(root, name);
    }
}
