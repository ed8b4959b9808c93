package cutline.restore.files;

import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.mongo.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * What it takes to run another {@code mongod} on a member's files.
 *
 * @param storage the member's storage options, with the full path of its folder
 * @param parameters those of its server parameters that bear on what can be stored, and how fast
 */
record Installation(Path program, BsonDocument storage, BsonDocument parameters) {
    private static final String FOLDER = "dbPath";
    private static final BsonString USUAL_FOLDER = new BsonString("/data/db");
    private static final Set<String> KEPT_PARAMETERS = Set.of("maxBSONDepth", "maxIndexBuildMemoryUsageMegabytes");

    /** Fails unless the member is a process of this machine and this user, as the standalone's files must be its own. */
    static Installation of(Server member) {
        long pid = member.run(Server.ADMIN, Server.command("serverStatus"))
                .getNumber("pid")
                .longValue();
        BsonDocument options =
                member.run(Server.ADMIN, Server.command("getCmdLineOpts")).getDocument("parsed");
        BsonDocument storage = new BsonDocument();
        storage.putAll(options.getDocument("storage", new BsonDocument()));
        BsonDocument parameters = new BsonDocument();
        parameters.putAll(options.getDocument("setParameter", new BsonDocument()));
        parameters.keySet().retainAll(KEPT_PARAMETERS);
        Path process = Path.of("/proc", Long.toString(pid));
        try {
            Path folder = process.resolve("cwd")
                    .resolve(storage.getString(FOLDER, USUAL_FOLDER).getValue())
                    .toRealPath();
            Path lock = folder.resolve("mongod.lock");
            if (!Files.readString(lock).strip().equals(Long.toString(pid))) {
                throw unusable(lock + " is another process's");
            }
            if (!Files.getOwner(lock).equals(Files.getOwner(Path.of("/proc/self"))) || !Files.isWritable(folder)) {
                throw unusable("the agent's user does not own " + folder + ", or cannot write to it");
            }
            storage.putAll(Fields.of(FOLDER, folder));
            return new Installation(process.resolve("exe").toRealPath(), storage, parameters);
        } catch (IOException e) {
            throw unusable("it cannot open " + e.getMessage());
        }
    }

    private static Failure unusable(String why) {
        return new Failure("the agent cannot run mongod on its member's files: " + why
                + ". It must run on the same machine as the member, and as the same user");
    }
}
