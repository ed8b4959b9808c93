package cutline.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import cutline.base.Io;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What tells this machine from one that was started on a copy of its disks, and stays the same when it restarts. */
final class SiteMark {
    private static final String CARDS = "sys/class/net";
    private static final String NAMESPACE = "var/run/secrets/kubernetes.io/serviceaccount/namespace";

    private SiteMark() {}

    /** {@code token} is kept in the agent's state folder, which a copy of the data volume lacks. */
    static String of(Path root, String token) {
        // A container's interface has no device, and a new address at every start.
        Stream<Path> addresses = Stream.of(
                        Objects.requireNonNullElse(root.resolve(CARDS).toFile().listFiles(), new File[0]))
                .map(File::toPath)
                .filter(card -> Files.exists(card.resolve("device")))
                .map(card -> card.resolve("address"));
        String machine = Stream.concat(addresses, Stream.of(root.resolve(NAMESPACE)))
                .filter(Files::isReadable)
                .map(file -> Io.get(() -> Files.readString(file)))
                .sorted()
                .collect(Collectors.joining());
        return Hashing.sha256().hashString(token + machine, UTF_8).toString();
    }
}
