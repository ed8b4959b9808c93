package cutline.restore.files.member;

import cutline.base.OldWording;
import cutline.base.Refused;
import cutline.filebuild.OpenFileLimit;
import cutline.mongo.Member;
import cutline.mongo.Server;
import cutline.wiredtiger.Compressor;
import cutline.wiredtiger.TableConfig;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;

/** Finds a running member's data folder, and proves that this process could swap files into it. It writes nothing. */
public final class MemberInspection {
    private static final String DEFAULT_FOLDER = "/data/db";
    private static final String LOCK_FILE = "mongod.lock";
    /** Folders that hold no table, and are often mounted apart. */
    private static final List<String> NO_TABLES = List.of("journal", "diagnostic.data", "lost+found");

    private MemberInspection() {}

    /** Throws {@link Refused} with the reason why the member cannot take files. Any other error says nothing of that. */
    public static MemberSetup of(Member member, Member.Place place) {
        Server server = member.server();
        BsonDocument status = server.run(Server.ADMIN, Server.command("serverStatus"));
        BsonDocument storage = server.run(Server.ADMIN, Server.command("getCmdLineOpts"))
                .getDocument("parsed")
                .getDocument("storage", new BsonDocument());
        if (!status.getDocument("storageEngine").getString("name").getValue().equals("wiredTiger")) {
            throw new Refused("its storage engine is not WiredTiger");
        }
        long pid = status.getNumber("pid").longValue();
        Path folder = Path.of(
                storage.getString("dbPath", new BsonString(DEFAULT_FOLDER)).getValue());
        try {
            requireWritableFormat(server);
            Path found = requireOwnFolder(folder, pid);
            requireRightToStop(member);
            OpenFileLimit.ofProcess().requireEnough();
            MongoMemberServer.forShutdown(member);
            return new MemberSetup(
                    member.host(),
                    place.group(),
                    place.seeds(),
                    place.configSeeds(),
                    found.toString(),
                    compressor(storage));
        } catch (Refused refusal) {
            if (server.run(Server.ADMIN, Server.command("serverStatus"))
                            .getNumber("pid")
                            .longValue()
                    != pid) {
                throw new IllegalStateException("its member restarted while it was inspected", refusal);
            }
            throw refusal;
        }
    }

    private static Path requireOwnFolder(Path given, long pid) {
        Path folder = given.isAbsolute() ? given : folderLockedBy(pid).orElse(given);
        Path lock = folder.resolve(LOCK_FILE);
        try {
            if (!Files.isReadable(lock) || !Files.readString(lock).strip().equals(Long.toString(pid))) {
                throw new Refused("its agent cannot read its data folder " + given
                        + "; run the agent on the same machine and volume, as mongod's user");
            }
            if (!Files.isWritable(folder) || !Files.isWritable(lock)) {
                throw new Refused(
                        "its agent cannot write its data folder " + given + "; run the agent as mongod's user");
            }
            requireOneFilesystem(folder);
            requireJournal(folder.resolve("journal"));
            return folder.toRealPath();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A relative path was so to a working folder that a server leaves if it forks. But it keeps its lock file open. */
    static Optional<Path> folderLockedBy(long pid) {
        File[] descriptors = new File("/proc/" + pid + "/fd").listFiles();
        for (File descriptor : descriptors == null ? new File[0] : descriptors) {
            try {
                Path open = Files.readSymbolicLink(descriptor.toPath());
                if (open.endsWith(LOCK_FILE)) {
                    return Optional.ofNullable(open.getParent());
                }
            } catch (IOException _) {
                // It has been closed meanwhile.
            }
        }
        return Optional.empty();
    }

    /** Files go in by renaming. */
    private static void requireOneFilesystem(Path folder) throws IOException {
        Object device = Files.getAttribute(folder, "unix:dev");
        try (Stream<Path> entries = Files.list(folder)) {
            for (Path entry : entries.filter(Files::isDirectory).toList()) {
                String name = entry.getFileName().toString();
                if (!NO_TABLES.contains(name)
                        && !name.startsWith("cutline.")
                        && !Files.getAttribute(entry, "unix:dev").equals(device)) {
                    throw new Refused(entry + " is on another filesystem than the rest of its data folder");
                }
            }
        }
    }

    /** A server whose tables were set aside without its journal does not start. */
    static void requireJournal(Path journal) {
        String[] logs = journal.toFile().list((_, name) -> name.startsWith("WiredTigerLog."));
        if (logs == null || logs.length == 0 || !Files.isWritable(journal)) {
            throw new Refused("its agent cannot read and write its journal in " + journal
                    + "; if that has a volume of its own, give the agent that too");
        }
    }

    private static void requireRightToStop(Member member) {
        BsonDocument ask = Server.command("connectionStatus").append("showPrivileges", BsonBoolean.TRUE);
        boolean may = !member.connector().logsIn()
                || member
                        .server()
                        .run(Server.ADMIN, ask)
                        .getDocument("authInfo")
                        .getArray("authenticatedUserPrivileges")
                        .stream()
                        .flatMap(privilege -> privilege.asDocument().getArray("actions").stream())
                        .anyMatch(action -> List.of("shutdown", "anyAction")
                                .contains(action.asString().getValue()));
        if (!may) {
            throw new Refused("its agent's user may not shut it down; give it this release's role cutlineRestore");
        }
    }

    /** Encryption at rest, and the like, show on every table. */
    private static void requireWritableFormat(Server server) {
        String config = MongoMemberServer.storageStats(server, "local", "startup_log")
                .getDocument("wiredTiger")
                .getString("creationString")
                .getValue();
        if (TableConfig.parse(config).isEncrypted()) {
            throw new Refused(Refused.Ground.ENCRYPTED_FILES, OldWording.ENCRYPTED);
        }
        TableConfig.parse(config).whyNotRecords().ifPresent(why -> {
            throw new Refused("its tables cannot be written: " + why);
        });
    }

    private static String compressor(BsonDocument storage) {
        BsonDocument tables = storage.getDocument("wiredTiger", new BsonDocument());
        BsonDocument collections = tables.getDocument("collectionConfig", new BsonDocument());
        if (collections.containsKey("configString")
                || tables.getDocument("indexConfig", new BsonDocument()).containsKey("configString")) {
            throw new Refused("it has its own configString for collections or indexes");
        }
        String name = collections
                .getString("blockCompressor", new BsonString("snappy"))
                .getValue();
        return Optional.of(name)
                .filter(known -> Compressor.find(known).isPresent())
                .orElseThrow(() -> new Refused("its compressor, " + name + ", cannot be written"));
    }
}
