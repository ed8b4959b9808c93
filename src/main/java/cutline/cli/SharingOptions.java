package cutline.cli;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import cutline.cli.input.SavedFiles;
import cutline.cli.input.WrongUsage;
import cutline.restore.files.member.DownloadSharing;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Sharing a group's download cuts what the store serves in a restore by files to a third. It is off by default, because it
 * opens a port on a database host and needs a secret that only the operator can hand out. Turn it on where the store's
 * link, and not the members' own, bounds a restore. See journal/shared-download.md.
 */
final class SharingOptions {
    private static final int LEAST_SECRET_BYTES = 32;
    private static final Set<String> EVERY_INTERFACE = Set.of("", "0.0.0.0", "::");

    @Option(
            names = "--share-at",
            paramLabel = "HOST:PORT",
            defaultValue = "${env:CUTLINE_SHARE_AT}",
            description =
                    "In a restore by files, share the download with the group's other members, which reach this one"
                            + " at that address. Default: $CUTLINE_SHARE_AT, or each member downloads everything.")
    @Nullable
    String address;

    @Option(
            names = "--share-secret",
            paramLabel = "FILE",
            defaultValue = "${env:CUTLINE_SHARE_SECRET}",
            description = "For --share-at: a file of at least " + LEAST_SECRET_BYTES
                    + " random characters, the same for the" + " whole group. Default: $CUTLINE_SHARE_SECRET.")
    @Nullable
    String secretFile;

    @Nullable
    DownloadSharing sharing() {
        String at = Strings.nullToEmpty(address);
        String file = Strings.nullToEmpty(secretFile);
        if (at.isEmpty() != file.isEmpty()) {
            throw new WrongUsage("give both --share-at and --share-secret, or neither");
        }
        return at.isEmpty() ? null : new DownloadSharing(checked(at), read(Path.of(file)));
    }

    private static String checked(String address) {
        try {
            HostAndPort parsed = HostAndPort.fromString(address);
            if (parsed.getPortOrDefault(0) > 0 && !EVERY_INTERFACE.contains(parsed.getHost())) {
                return parsed.toString();
            }
        } catch (IllegalArgumentException _) {
            // Refused below.
        }
        throw new WrongUsage("--share-at must be the HOST:PORT at which other members reach this one, not " + address);
    }

    /** White space does not count, since editors and secret stores add their own. */
    private static byte[] read(Path file) {
        String secret = CharMatcher.anyOf(" \t\r\n")
                .removeFrom(new String(SavedFiles.bytes("--share-secret", file), StandardCharsets.ISO_8859_1));
        if (secret.length() < LEAST_SECRET_BYTES) {
            throw new WrongUsage(file + " is too short for --share-secret; fill it with: openssl rand -base64 32");
        }
        return secret.getBytes(StandardCharsets.ISO_8859_1);
    }
}
