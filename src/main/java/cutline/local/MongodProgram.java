package cutline.local;

import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.index.Writable;
import cutline.mongo.Release;
import cutline.past.ClusterAt;
import cutline.past.FeatureVersions;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A {@code mongod} on this machine whose files Cutline can write.
 *
 * @param standalone whether it runs outside a replica set, and so keeps no oplog and no earlier version of a document
 * @param seedLayout null unless its data folder is to become a member's. It then has that member's options for where files
 *     lie, runs standalone so that nothing in the folder has a time, and gives each collection its stored UUID
 */
public record MongodProgram(
        String command,
        Release release,
        String compressor,
        boolean standalone,
        @Nullable List<String> seedLayout) {
    private static final String USUAL_COMPRESSOR = "snappy";
    private static final Pattern VERSION = Pattern.compile("^db version v(\\d+\\.\\d+\\.\\d+)", Pattern.MULTILINE);
    private static final int PATIENCE_SECONDS = 60;
    private static final String ADVICE = "; give --mongod the path of the mongod program that the cluster's shards run";

    /** @param command a path, or a name to look for in {@code PATH} */
    public static MongodProgram at(String command) {
        if (Files.isDirectory(Path.of(command))) {
            throw new Refused(command + " is a folder" + ADVICE);
        }
        String said = versionText(command);
        Matcher version = VERSION.matcher(said);
        if (!version.find()) {
            throw new Refused(command + " is not a mongod that runs here, as it answers --version with '"
                    + said.lines().findFirst().orElse("") + "'" + ADVICE);
        }
        Writable.whyNotServer(version.group(1)).ifPresent(why -> {
            throw new Refused(why + ADVICE);
        });
        return new MongodProgram(command, Release.parse(version.group(1)), USUAL_COMPRESSOR, false, null);
    }

    public MongodProgram seeding(String membersCompressor, List<String> layout) {
        return new MongodProgram(command, release, membersCompressor, true, layout);
    }

    public MongodProgram asStandalone() {
        return new MongodProgram(command, release, compressor, true, seedLayout);
    }

    boolean seeds() {
        return seedLayout != null;
    }

    /** As in any restore, data may go to a newer MongoDB, and not to an older one. */
    void requireFitFor(ClusterAt past) {
        if (FeatureVersions.isNewer(past.version(), release.major() + "." + release.minor())) {
            throw new Refused("the data is from MongoDB " + past.version() + ", and " + command + " is the older "
                    + release + ADVICE);
        }
    }

    private static String versionText(String command) {
        try {
            Process process = new ProcessBuilder(command, "--version")
                    .redirectInput(new File("/dev/null"))
                    .redirectErrorStream(true)
                    .start();
            if (!process.waitFor(PATIENCE_SECONDS, TimeUnit.SECONDS)) {
                process.destroyForcibly();
                throw new Refused(command + " does not answer --version" + ADVICE);
            }
            return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new Refused("cannot run " + command + ", which is missing or not executable" + ADVICE);
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }
}
