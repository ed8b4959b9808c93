package cutline.lab.sandbox;

import com.mongodb.MongoCommandException;
import cutline.base.Parallel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.Document;

/** One group of a local cluster. A shard's name is its replica set's name, except that a config shard is "config". */
public record ReplicaSet(String name, List<Node> members) {
    /** Waits for one if there is none. */
    public Node primary() {
        return Await.value(
                "a primary of " + name,
                () -> members.stream().filter(Node::isPrimary).findFirst());
    }

    public List<Node> secondaries() {
        return members.stream().filter(Node::isSecondary).toList();
    }

    public String uri() {
        return "mongodb://" + members.getFirst().login() + addresses() + "/?replicaSet=" + name;
    }

    /** {@code NAME/HOST:PORT,...}, as addShard takes it. */
    public String seedList() {
        return name + "/" + addresses();
    }

    /** Has {@code member} call an election now, which saves waiting for the election timeout. */
    public void stepUp(Node member) {
        Await.until(member + " to become primary", () -> {
            member.process().requireAlive();
            if (member.isSecondary()) {
                member.admin(new Document("replSetStepUp", 1));
            }
            return member.isPrimary();
        });
    }

    /** Replaces a frozen primary now. The caller cannot choose the winner: with two votes left, one that lags always loses. */
    public Node electSuccessor() {
        Await.until(
                "an election in " + name,
                () -> members.stream().anyMatch(Node::isPrimary)
                        || secondaries().stream().anyMatch(ReplicaSet::winsElection));
        return primary();
    }

    private static boolean winsElection(Node member) {
        try {
            member.admin(new Document("replSetStepUp", 1));
            return true;
        } catch (MongoCommandException lost) {
            return false;
        }
    }

    /** Changes the list of members in its configuration, as {@code rs.add} and {@code rs.remove} do. */
    public void reconfigure(Consumer<List<Document>> change) {
        Await.until(name + " to take a new configuration", () -> {
            Node primary = primary();
            Document config = primary.admin(new Document("replSetGetConfig", 1)).get("config", Document.class);
            List<Document> listed = new ArrayList<>(config.getList("members", Document.class));
            change.accept(listed);
            config.append("members", listed)
                    .append("version", config.getInteger("version") + 1)
                    .remove("term");
            return primary.admin(new Document("replSetReconfig", config)).containsKey("ok");
        });
    }

    public void remove(Node member) {
        reconfigure(listed -> listed.removeIf(each -> each.getString("host").equals(member.address())));
    }

    /** Waits for a primary, and for every other running member to be a secondary. */
    public void awaitHealthy() {
        Await.until(
                "the members of " + name + " to be ready",
                () -> members.stream()
                        .filter(Node::isRunning)
                        .allMatch(node -> node.isPrimary() || node.isSecondary()));
        primary();
    }

    /** Waits until every member has all that was written so far, such as a new user. */
    public void awaitReplication() {
        primary()
                .admin(new Document("appendOplogNote", 1)
                        .append("data", new Document())
                        .append("writeConcern", new Document("w", members.size())));
    }

    void initiate(Duration electionTimeout) {
        Parallel.forEach(members.size(), members, Node::start);
        List<Document> hosts = IntStream.range(0, members.size())
                .mapToObj(i ->
                        new Document("_id", i).append("host", members.get(i).address()))
                .toList();
        long timeoutMs = electionTimeout.toMillis();
        // Five heartbeats to a timeout, as in MongoDB's defaults.
        Document settings =
                new Document("electionTimeoutMillis", timeoutMs).append("heartbeatIntervalMillis", timeoutMs / 5);
        Node first = members.getFirst();
        first.admin(new Document(
                "replSetInitiate",
                new Document("_id", name).append("members", hosts).append("settings", settings)));
        stepUp(first);
    }

    private String addresses() {
        return members.stream().map(Node::address).collect(Collectors.joining(","));
    }
}
