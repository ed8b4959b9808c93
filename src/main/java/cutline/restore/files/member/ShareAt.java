package cutline.restore.files.member;

import com.google.common.net.HostAndPort;
import cutline.filebuild.peers.PeerPort;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Whether an agent's builds share their work with the others of its group, and where they listen.
 *
 * @param chosen by the operator; null for the usual port
 */
public record ShareAt(boolean isOn, @Nullable HostAndPort chosen) {
    public static final ShareAt USUAL = new ShareAt(true, null);
    public static final ShareAt OFF = new ShareAt(false, null);

    public Optional<PeerPort> portBeside(String member) {
        return isOn
                ? Optional.of(chosen == null ? PeerPort.beside(member) : PeerPort.beside(member, chosen))
                : Optional.empty();
    }
}
