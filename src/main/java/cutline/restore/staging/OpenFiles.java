package cutline.restore.staging;

import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.mongo.Endpoint;
import cutline.past.CollectionAt.Chunk;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonInt64;

/** Every collection and index is an open file, and a member that runs out of them aborts, as do its peers after it. */
public record OpenFiles(Hosts hosts) {
    /** For the journal, sorts, and the connections that the restore itself adds. */
    private static final int RESERVE = 200;

    /** Refuses unless every member that answers can open the files of {@code collections} too. Their databases must exist. */
    public void requireRoomFor(List<Planned> collections) {
        Map<String, Endpoint> homes = new HashMap<>();
        Map<Endpoint, Long> needed = new HashMap<>();
        for (Planned collection : collections) {
            Set<Endpoint> holders = new HashSet<>();
            holders.add(homes.computeIfAbsent(collection.name().db(), hosts::homeOf));
            collection.ranges().stream()
                    .map(Chunk::shard)
                    .distinct()
                    .map(hosts::shard)
                    .forEach(holders::add);
            holders.forEach(group -> needed.merge(
                    group, 1L + collection.source().indexesAnywhere().size(), Long::sum));
        }
        Parallel.forEach(
                Hosts.GROUPS_AT_ONCE,
                needed.entrySet(),
                group -> new MemberRoom(hosts, group.getKey())
                        .ask("hostInfo", "serverStatus")
                        .forEach(member -> requireRoom(member, group.getValue())));
    }

    private static void requireRoom(MemberRoom.Replies member, long needed) {
        long limit = member.each()
                .getFirst()
                .getDocument("extra")
                .getNumber("maxOpenFiles", new BsonInt64(Long.MAX_VALUE))
                .longValue();
        BsonDocument status = member.each().getLast();
        long open = status.getDocument("wiredTiger")
                        .getDocument("connection")
                        .getNumber("files currently open")
                        .longValue()
                + status.getDocument("connections").getNumber("current").longValue();
        if (open + needed + RESERVE > limit) {
            throw new Refused(status.getString("host").getValue() + " has about " + open + " files open and may open "
                    + limit + ", and a load needs " + (needed + RESERVE)
                    + " more; raise mongod's limit on open files, or restore a part at a time with --only");
        }
    }
}
