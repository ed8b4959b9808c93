package cutline.store;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;

/**
 * Lets root change another user's folder with that user's rights alone. Looking for links first is not enough, as the owner can
 * make one a moment later. Linux keeps this identity for each thread.
 */
final class FileSystemUser {
    static final int ROOT = 0;
    /** No user has it, so setting it only tells the current one. */
    private static final int ASK = -1;

    private static final MethodHandle SET_USER = function("setfsuid");
    private static final MethodHandle SET_GROUP = function("setfsgid");

    private FileSystemUser() {}

    /** Only for a platform thread. Root stays root if the folder's owner cannot reach it on this host. */
    static <T> T asOwnerOf(Path folder, Callable<T> change) throws Exception {
        int owner = set(SET_USER, ASK) == ROOT ? (int) Files.getAttribute(folder, "unix:uid") : ROOT;
        if (owner == ROOT) {
            return change.call();
        }
        int group = set(SET_GROUP, (int) Files.getAttribute(folder, "unix:gid"));
        set(SET_USER, owner);
        try {
            if (Files.isDirectory(folder)) {
                return change.call();
            }
        } finally {
            set(SET_USER, ROOT);
            set(SET_GROUP, group);
        }
        return change.call();
    }

    private static MethodHandle function(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
    }

    /** Returns the one before. */
    private static int set(MethodHandle function, int id) {
        try {
            return (int) function.invokeExact(id);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot change the thread's file system identity", e);
        }
    }
}
