package cutline.cli;

import com.google.common.net.HostAndPort;
import cutline.cli.input.WrongUsage;
import cutline.restore.files.member.ShareAt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

final class ShareAtOption {
    @Option(
            names = "--share-at",
            paramLabel = "[HOST]:PORT|off",
            defaultValue = "${env:CUTLINE_SHARE_AT}",
            description = "Where this member's builds meet its group's in a restore by files. With off it builds"
                    + " everything itself. Default: $CUTLINE_SHARE_AT, or the member's own name, and port 64018"
                    + " beside 27018.")
    @Nullable
    String address;

    ShareAt sharing() {
        if (address == null || address.isEmpty()) {
            return ShareAt.USUAL;
        }
        if (address.equals("off")) {
            return ShareAt.OFF;
        }
        try {
            HostAndPort chosen = HostAndPort.fromString(address);
            if (chosen.getPortOrDefault(0) > 0) {
                return new ShareAt(true, chosen);
            }
        } catch (IllegalArgumentException _) {
            // Refused below.
        }
        throw new WrongUsage("--share-at must be HOST:PORT, :PORT or off, not " + address);
    }
}
