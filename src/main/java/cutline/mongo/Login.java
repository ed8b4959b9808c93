package cutline.mongo;

import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;

/** The actions that a connection's user may take, on some resource or other. */
public record Login(boolean anonymous, Set<String> actions) {
    public static Login on(Server server) {
        BsonDocument who = server.run(
                        Server.ADMIN, Server.command("connectionStatus").append("showPrivileges", BsonBoolean.TRUE))
                .getDocument("authInfo");
        Set<String> actions = who.getArray("authenticatedUserPrivileges", new BsonArray()).stream()
                .flatMap(privilege -> privilege.asDocument().getArray("actions").stream())
                .map(action -> action.asString().getValue())
                .collect(Collectors.toSet());
        return new Login(who.getArray("authenticatedUsers").isEmpty(), actions);
    }

    /** With no user, the server either checks nothing or refuses the first real command. */
    public boolean may(String action) {
        return anonymous || actions.contains(action) || actions.contains("anyAction");
    }
}
