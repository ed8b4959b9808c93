package cutline.lab.sandbox;

import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.bson.Document;
import org.jspecify.annotations.Nullable;

/** One mongod or mongos. It keeps its port and its files across restarts. */
public final class Node {
    private final Child process;
    private final int port;
    private final Path data;
    private final String login;
    private final Function<String, MongoClient> connect;
    private @Nullable MongoClient client;
    private volatile boolean paused;

    Node(Child process, int port, Path data, String login, Function<String, MongoClient> connect) {
        this.process = process;
        this.port = port;
        this.data = data;
        this.login = login;
        this.connect = connect;
    }

    public String name() {
        return process.name();
    }

    public int port() {
        return port;
    }

    /** {@code HOST:PORT}, as the replica set and Cutline's status spell it. */
    public String address() {
        return Ports.HOST + ":" + port;
    }

    /** With the agents' login, if the cluster has one. */
    public String uri() {
        return "mongodb://" + login + address();
    }

    String login() {
        return login;
    }

    public Path dataFolder() {
        return data;
    }

    /** What its agent runs to start it. */
    public String startCommand() {
        StartScript script = new StartScript(data);
        process.startableBy(script);
        return script.command();
    }

    public Child process() {
        return process;
    }

    /** A direct connection, which the cluster closes. */
    public synchronized MongoClient client() {
        if (client == null) {
            client = connect.apply(uri() + "/?directConnection=true");
        }
        return client;
    }

    public Document admin(Document command) {
        return client().getDatabase("admin").runCommand(command);
    }

    public boolean isPrimary() {
        return says("isWritablePrimary");
    }

    public boolean isSecondary() {
        return says("secondary");
    }

    /** Starts it unless it is running, and returns once it accepts connections. */
    public void start() {
        process.start();
        process.awaitListening(port);
    }

    /** SIGKILL. */
    public void kill() {
        process.kill();
        paused = false;
    }

    /** A clean shutdown. */
    public void stop() {
        process.stop();
        paused = false;
    }

    /** A crash, then a start. */
    public void restart() {
        kill();
        start();
    }

    /** A clean shutdown, then a start of another MongoDB version on the same files. */
    public void upgrade(String version) {
        stop();
        process.use(Checkout.mongoProgram(version, Files.exists(data) ? "mongod" : "mongos"));
        start();
    }

    public void pause() {
        paused = true;
        process.pause();
    }

    public void resume() {
        process.resume();
        paused = false;
    }

    /** Kills it and empties its folder, so the next start is an initial sync. */
    public void wipe() {
        kill();
        Folders.delete(data);
        Folders.create(data);
    }

    boolean isRunning() {
        return process.isAlive() && !paused;
    }

    synchronized void disconnect() {
        if (client != null) {
            client.close();
            client = null;
        }
    }

    private boolean says(String state) {
        try {
            return isRunning() && admin(new Document("hello", 1)).getBoolean(state, false);
        } catch (MongoException e) {
            return false;
        }
    }

    @Override
    public String toString() {
        return name() + " (" + address() + ")";
    }
}
