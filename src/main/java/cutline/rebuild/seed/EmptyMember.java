package cutline.rebuild.seed;

import cutline.archive.Group;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.local.MongodProgram;
import cutline.mongo.Member;
import cutline.mongo.Release;
import cutline.mongo.Server;
import cutline.restore.files.member.MemberInspection;
import cutline.restore.files.member.MemberSetup;
import cutline.restore.files.member.Supervision;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * What a private server must have in common with the member that will take its files.
 *
 * @param program that of the member, with its storage options
 */
record EmptyMember(MemberSetup setup, MongodProgram program, long oplogBytes) {
    private static final String PROGRAM = "mongod";
    private static final Duration PROBE = Duration.ofSeconds(10);

    /** The server's own default is a twentieth of the free disk, within these. */
    private static final long LEAST_OPLOG_BYTES = 990L << 20;

    private static final long MOST_OPLOG_BYTES = 50L << 30;
    private static final int OPLOGS_IN_THE_DISK = 20;

    /** @throws Refused if it cannot take files as a member of {@code setName} */
    static EmptyMember inspect(Member member, String setName, Supervision supervision) {
        if (supervision instanceof Supervision.None) {
            throw new Refused("its agent has neither --supervised nor --start-command");
        }
        Server server = member.server();
        BsonDocument options =
                server.run(Server.ADMIN, Server.command("getCmdLineOpts")).getDocument("parsed");
        BsonDocument replication = section(options, "replication");
        if (!replication.containsValue(new BsonString(setName))
                || !section(options, "sharding").containsValue(new BsonString("shardsvr"))) {
            throw new Refused("it was not started with --shardsvr and --replSet " + setName);
        }

        // It has no place yet, and nothing asks for this one.
        Group group = new Group("", setName, setName, Group.Role.SHARD);
        String seeds = setName + "/" + member.address();
        MemberSetup setup = MemberInspection.of(member, member.place(group, seeds, seeds));
        Path folder = Path.of(setup.dataFolder());
        long oplogBytes = replication.isNumber("oplogSizeMB")
                ? replication.getNumber("oplogSizeMB").longValue() << 20
                : Math.clamp(
                        folder.toFile().getUsableSpace() / OPLOGS_IN_THE_DISK, LEAST_OPLOG_BYTES, MOST_OPLOG_BYTES);
        return new EmptyMember(
                setup,
                programOf(server).seeding(setup.compressor(), layoutOf(section(options, "storage"))),
                oplogBytes);
    }

    /** A server that was removed from its replica set, or was filled as a standalone, greets as an empty one does. */
    static void requireNoData(Server server) {
        long collections = server.run(Server.ADMIN, Server.command("serverStatus"))
                .getDocument("catalogStats")
                .getNumber("collections")
                .longValue();
        if (collections > 0
                || !server.firstBatch("local", Fields.of("find", "system.replset"), PROBE)
                        .isEmpty()) {
            throw new Refused("its data folder is not empty");
        }
    }

    /** The member's own, if this process can see that, and otherwise the one in {@code PATH}. */
    private static MongodProgram programOf(Server server) {
        long pid = server.run(Server.ADMIN, Server.command("serverStatus"))
                .getNumber("pid")
                .longValue();
        String command = ProcessHandle.of(pid)
                .flatMap(process -> process.info().command())
                .filter(path -> Path.of(path).endsWith(PROGRAM))
                .orElse(PROGRAM);
        Release own = Release.of(server);
        Refused missing =
                new Refused("its agent cannot run the mongod of MongoDB " + own + "; put that in the agent's PATH");
        MongodProgram program;
        try {
            program = MongodProgram.at(command);
        } catch (Refused unfit) {
            missing.addSuppressed(unfit);
            throw missing;
        }
        if (!program.release().equals(own)) {
            throw missing;
        }
        return program;
    }

    private static List<String> layoutOf(BsonDocument storage) {
        List<String> options = new ArrayList<>();
        if (Fields.flag(storage, "directoryPerDB", false)) {
            options.add("--directoryperdb");
        }
        if (Fields.flag(section(section(storage, "wiredTiger"), "engineConfig"), "directoryForIndexes", false)) {
            options.add("--wiredTigerDirectoryForIndexes");
        }
        return options;
    }

    private static BsonDocument section(BsonDocument options, String name) {
        return options.getDocument(name, new BsonDocument());
    }
}
