package cutline.restore.files.member;

import cutline.archive.Group;
import cutline.mongo.Member;
import java.nio.file.Path;

/**
 * What an agent must know of its member while that is down. It is kept in the agent's state folder, because a member whose
 * swap was interrupted does not start until its agent has found the data folder.
 *
 * @param seeds reach its group's primary
 * @param configSeeds reach the control tables
 * @param compressor that of the collections it creates
 */
public record MemberSetup(
        String host, Group group, String seeds, String configSeeds, String dataFolder, String compressor) {
    public Member.Place place(Member member) {
        return member.place(group, seeds, configSeeds);
    }

    Path dataPath() {
        return Path.of(dataFolder);
    }
}
