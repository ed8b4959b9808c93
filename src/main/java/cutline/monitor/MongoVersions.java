package cutline.monitor;

import cutline.mongo.Server;
import java.util.List;

/** The MongoDB releases whose oplog and catalog Cutline has been tested against. */
public final class MongoVersions {
    private static final List<String> TESTED = List.of("7.0", "8.0", "8.3");

    private MongoVersions() {}

    public static String of(Server server) {
        return server.run(Server.ADMIN, Server.command("buildInfo"))
                .getString("version")
                .getValue();
    }

    public static boolean isTested(String version) {
        return TESTED.stream().anyMatch(release -> version.startsWith(release + "."));
    }

    public static String advice() {
        return "Use one of the tested releases: " + String.join(", ", TESTED) + ".";
    }
}
