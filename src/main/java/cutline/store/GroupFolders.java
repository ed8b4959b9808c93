package cutline.store;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * Makes folders that their group may use. A folder must be born so: if a user who is not in that group changes its mode, the
 * kernel clears the set-group-id bit that it inherited, and all that is made in it then gets another group.
 */
final class GroupFolders {
    private static final int OPEN_TO_THE_GROUP = 0007;
    private static final MethodHandle SET_MASK = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("umask"),
                    FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

    private GroupFolders() {}

    /** The mask is the whole process's. Files that hold data or secrets are made with modes of their own, which it cannot widen. */
    static synchronized void create(Path folder) throws IOException {
        int usual = setMask(OPEN_TO_THE_GROUP);
        try {
            Files.createDirectory(
                    folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxrwx---")));
        } finally {
            setMask(usual);
        }
    }

    /** Returns the one before. */
    private static int setMask(int mask) {
        try {
            return (int) SET_MASK.invokeExact(mask);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot change the process's file mode mask", e);
        }
    }
}
