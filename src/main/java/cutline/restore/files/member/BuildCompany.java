package cutline.restore.files.member;

import cutline.control.Control;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.peers.PeerDirectory;
import cutline.filebuild.peers.PeerSettings;
import cutline.restore.files.FilesRows;
import java.util.Optional;

/**
 * With whom one member builds.
 *
 * @param release of its agent. Builds of two releases do not meet
 */
public record BuildCompany(MemberSetup member, ShareAt sharing, String release, Control control) {
    /** Empty if it builds alone. */
    public Optional<PeerSettings> settingsFor(BuildRequest request) {
        return Optional.ofNullable(request.builders())
                .filter(hosts -> hosts.size() > 1 && hosts.contains(member.host()))
                .flatMap(hosts -> sharing.portBeside(member.host())
                        .map(port ->
                                new PeerSettings(hosts, member.host(), port, release + " " + member.compressor())));
    }

    PeerDirectory directory(String operation) {
        return new FilesRows(control, operation, member.group()).peerDirectory();
    }
}
