package cutline.store;

import cutline.store.ObjectStore.Listed;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.temporal.ChronoUnit;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ObjectFiles} under a prefix, in key order. It takes the least name that it knows of, and opens a folder only when
 * that is the least, so a short listing reads the names in one folder and the attributes of a few files.
 */
public final class FolderListing {
    private final Path root;
    private final String prefix;
    private final String after;
    private final Predicate<String> hidden;
    /** A name that is known to be a folder ends in a slash, which gives it its place in key order. */
    private final Queue<String> names = new PriorityQueue<>();

    /** @param hidden is given the last part of a path */
    public FolderListing(Path root, String prefix, String after, Predicate<String> hidden) throws IOException {
        this.root = root;
        this.prefix = prefix;
        this.after = after;
        this.hidden = hidden;
        readFolder(prefix.substring(0, prefix.lastIndexOf('/') + 1));
    }

    /** Null at the end. */
    public @Nullable Listed nextObject() throws IOException {
        Listed next = nextObjectOrFolder();
        for (; next != null && next.key().endsWith("/"); next = nextObjectOrFolder()) {
            readFolder(next.key());
        }
        return next;
    }

    /** It does not go into a folder, whose key ends in a slash. The first may be one that holds {@code after}. */
    public @Nullable Listed nextObjectOrFolder() throws IOException {
        for (String name = names.poll(); name != null; name = names.poll()) {
            Listed entry = name.endsWith("/") ? new Listed(name, 0) : visit(name);
            if (entry != null) {
                return entry;
            }
        }
        return null;
    }

    private @Nullable Listed visit(String name) throws IOException {
        BasicFileAttributes file;
        try {
            file = Files.readAttributes(root.resolve(name), BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        } catch (NoSuchFileException e) {
            return null;
        }
        if (file.isDirectory()) {
            names.add(name + "/");
        }
        return file.isRegularFile() && name.compareTo(after) > 0
                ? new Listed(
                        name, file.size(), file.lastModifiedTime().toInstant().truncatedTo(ChronoUnit.MILLIS))
                : null;
    }

    private void readFolder(String folder) throws IOException {
        Path path = folder.isEmpty() ? root : ObjectFiles.resolve(root, folder.substring(0, folder.length() - 1));
        if (!ObjectFiles.is(path, BasicFileAttributes::isDirectory)) {
            return;
        }
        try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
            for (Path child : children) {
                String name = folder + child.getFileName();
                if (name.startsWith(prefix)
                        && ((name + "/").compareTo(after) > 0 || after.startsWith(name + "/"))
                        && !hidden.test(name.substring(folder.length()))) {
                    names.add(name);
                }
            }
        } catch (NoSuchFileException e) {
            // Its last object has just been deleted.
        } catch (DirectoryIteratorException e) {
            throw new IOException(e);
        }
    }
}
