package cutline.mongo;

import cutline.bson.Fields;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** Who a connection is, each as {@code USER@DB}, and the actions that it may take on some resource or other. */
public record Login(List<String> users, Set<String> actions) {
    public static Login on(Server server) {
        BsonDocument who = server.run(
                        Server.ADMIN, Server.command("connectionStatus").append("showPrivileges", BsonBoolean.TRUE))
                .getDocument("authInfo");
        Set<String> actions = who.getArray("authenticatedUserPrivileges", new BsonArray()).stream()
                .flatMap(privilege -> privilege.asDocument().getArray("actions").stream())
                .map(action -> action.asString().getValue())
                .collect(Collectors.toSet());
        List<String> users = who.getArray("authenticatedUsers").stream()
                .map(BsonValue::asDocument)
                .map(user -> Fields.text(user, "user") + "@" + Fields.text(user, "db"))
                .toList();
        return new Login(users, actions);
    }

    public boolean anonymous() {
        return users.isEmpty();
    }

    /** With no user, the server either checks nothing or refuses the first real command. */
    public boolean may(String action) {
        return anonymous() || actions.contains(action) || actions.contains("anyAction");
    }
}
