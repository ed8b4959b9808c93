package cutline.wiredtiger.swap;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;

/** The names in a data folder, and how a file is made fit to stand among them. */
final class ServerFiles {
    static final String STORAGE = "storage.bson";
    static final String TURTLE = "WiredTiger.turtle";
    static final String METADATA = "WiredTiger.wt";
    /** At its next start, the server replaces its metadata with the text in this file, and deletes it. */
    static final String BACKUP = "WiredTiger.backup";

    static final String CATALOG = "_mdb_catalog.wt";
    static final String SIZES = "sizeStorer.wt";
    static final String JOURNAL = "journal";

    private ServerFiles() {}

    /** Gives a file the owner and mode of one of the server's, since the agent may run as root, and syncs it. */
    static void makeLike(Path file, Path model) throws IOException {
        PosixFileAttributes wanted = Files.readAttributes(model, PosixFileAttributes.class);
        PosixFileAttributeView view = Files.getFileAttributeView(file, PosixFileAttributeView.class);
        view.setPermissions(wanted.permissions());
        if (!view.getOwner().equals(wanted.owner())) {
            view.setGroup(wanted.group());
            view.setOwner(wanted.owner());
        }
        sync(file);
    }

    static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }
}
