package cutline.store;

import cutline.base.Failure;
import cutline.base.Refused;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.security.GeneralSecurityException;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The file that holds a store's keys. A running process follows changes to it, so rotation needs no restart. */
public final class KeyFile {
    public static final String VARIABLE = "CUTLINE_KEY_FILE";
    static final String OTHER_STORE = " For a second store, set cutline_key_file in an AWS profile, to a path or to"
            + " 'none', and give --from-profile or --to-profile.";
    private static final int MAX_BYTES = 1 << 20;

    private final Path path;
    private String loadedText = "";
    private @Nullable Keys loaded;

    public KeyFile(Path path) {
        this.path = path.toAbsolutePath();
    }

    public static Optional<KeyFile> fromEnvironment() {
        return Optional.ofNullable(System.getenv(VARIABLE))
                .filter(name -> !name.isBlank())
                .map(name -> new KeyFile(Path.of(name.strip())));
    }

    /** Makes the file, readable by its owner alone, and returns the id of its key. */
    public int create() {
        try {
            Keys keys = Keys.generate();
            Path draft = draftBeside(path, keys);
            try {
                Files.createLink(path, draft);
            } finally {
                Files.delete(draft);
            }
            syncFolderOf(path);
            return keys.primaryId();
        } catch (FileAlreadyExistsException e) {
            throw new Refused(path + " exists, and replacing it would make its backups unreadable."
                    + " To change keys, run 'cutline key rotate'.");
        } catch (IOException | GeneralSecurityException e) {
            throw cannotWrite(e);
        }
    }

    /** Adds a key that nothing is encrypted with yet, so that every host can have it first. Returns its id. */
    public int prepare() {
        try {
            return replace(read().withSpare());
        } catch (IOException | GeneralSecurityException e) {
            throw cannotWrite(e);
        }
    }

    /** Starts encrypting with the prepared key, or else with a new one. Returns its id. */
    public int rotate() {
        try {
            return replace(read().withSpare().withNewestAsPrimary());
        } catch (IOException | GeneralSecurityException e) {
            throw cannotWrite(e);
        }
    }

    /** The keys in the file now, or its last good ones while it is being copied over. */
    synchronized Keys keys() {
        try {
            return read();
        } catch (Refused e) {
            if (loaded == null) {
                throw e;
            }
            return loaded;
        }
    }

    private synchronized Keys read() {
        try {
            if (Files.size(path) > MAX_BYTES) {
                throw new GeneralSecurityException("it is too large");
            }
            String text = Files.readString(path);
            if (loaded == null || !text.equals(loadedText)) {
                loaded = Keys.parse(text);
                loadedText = text;
            }
            return loaded;
        } catch (NoSuchFileException | AccessDeniedException e) {
            throw new Refused("cannot read the key file " + path + ": " + reason(e) + ". Copy the store's key file"
                    + " there, or correct " + VARIABLE + ".");
        } catch (IOException | GeneralSecurityException e) {
            // The parser's message could quote the file, so it is left out.
            throw new Refused(path + " is not a key file made by 'cutline key create'. Copy the store's key file"
                    + " there, or correct " + VARIABLE + ".");
        }
    }

    /** Keeps the file's owner and mode, or a rotation run by root would lock the agent out. */
    private int replace(Keys keys) throws IOException, GeneralSecurityException {
        Path file = path.toRealPath();
        PosixFileAttributes old = Files.readAttributes(file, PosixFileAttributes.class);
        Path draft = draftBeside(file, keys);
        try {
            PosixFileAttributeView attributes = Files.getFileAttributeView(draft, PosixFileAttributeView.class);
            attributes.setOwner(old.owner());
            attributes.setGroup(old.group());
            attributes.setPermissions(old.permissions());
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
        syncFolderOf(file);
        return keys.newestId();
    }

    private static Path draftBeside(Path file, Keys keys) throws IOException, GeneralSecurityException {
        Path draft = Files.createTempFile(folderOf(file), ".key", null);
        return Files.writeString(draft, keys.toJson(), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    }

    private static void syncFolderOf(Path file) throws IOException {
        try (FileChannel folder = FileChannel.open(folderOf(file))) {
            folder.force(true);
        }
    }

    private static Path folderOf(Path file) {
        return Objects.requireNonNullElse(file.getParent(), file);
    }

    private Failure cannotWrite(Exception e) {
        return new Failure("cannot write the key file " + path + ": " + reason(e) + ".", e);
    }

    private static String reason(Exception e) {
        return switch (e) {
            case NoSuchFileException _ -> "no such file or folder";
            case AccessDeniedException _ -> "permission denied";
            default -> String.valueOf(e.getMessage());
        };
    }

    @Override
    public String toString() {
        return path.toString();
    }
}
