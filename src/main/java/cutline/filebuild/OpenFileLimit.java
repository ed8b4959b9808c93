package cutline.filebuild;

import com.sun.management.UnixOperatingSystemMXBean;
import cutline.base.Refused;
import java.lang.management.ManagementFactory;

/** How many files a process may have open. A build inherits its agent's limit, and sizes its batches by it. */
public record OpenFileLimit(long files) {
    private static final int LEAST = 1024;

    /** For connections, the JVM's own files, and the bundle with which a batch goes over its size. */
    private static final int RESERVED = 640;

    /** An index has its table, its spill file, and a second one while that is merged. */
    private static final int FILES_A_TABLE = 3;

    public static OpenFileLimit ofProcess() {
        return new OpenFileLimit(ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount());
    }

    public void requireEnough() {
        if (files < LEAST) {
            throw new Refused("its agent's limit on open files is " + files + ", and a build needs " + LEAST
                    + "; raise it with ulimit -n or LimitNOFILE");
        }
    }

    /** As many of {@code wanted} tables as can be built at once. */
    int tables(int wanted) {
        return Math.clamp((files - RESERVED) / FILES_A_TABLE, 1, wanted);
    }
}
