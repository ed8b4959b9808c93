package cutline.kit;

import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import java.util.List;
import java.util.function.Consumer;
import org.bson.Document;

/** Changes the members of a running replica set. */
public final class Reconfiguration {
    private Reconfiguration() {}

    /** Some settings can be given only to a member that joins. */
    public static void rejoin(ReplicaSet group, Node member, String settings) {
        reconfigure(
                group,
                members -> members.removeIf(entry -> entry.getString("host").equals(member.address())));
        member.wipe();
        member.start();
        int id = 100 + group.members().indexOf(member);
        reconfigure(
                group,
                members ->
                        members.add(Document.parse(settings).append("_id", id).append("host", member.address())));
        Await.until(member + " to join", () -> {
            Document hello = member.admin(new Document("hello", 1));
            return hello.getBoolean("secondary", false) || hello.getBoolean("arbiterOnly", false);
        });
    }

    public static void reconfigure(ReplicaSet group, Consumer<List<Document>> change) {
        Await.until("the reconfiguration", () -> {
            Node primary = group.primary();
            Document config = primary.admin(new Document("replSetGetConfig", 1)).get("config", Document.class);
            change.accept(config.getList("members", Document.class));
            config.put("version", config.getInteger("version") + 1);
            return primary.admin(new Document("replSetReconfig", config)).containsKey("ok");
        });
    }
}
