package cutline.restore;

import com.mongodb.client.MongoClient;

/** Holds a restore at one command: a server answers it with an error that passes, until this is closed. */
public record Trap(MongoClient server, long earlierHits) implements AutoCloseable {
    private static final int CONFLICTING_OPERATION = 117;

    static Trap on(MongoClient server, String command) {
        return on(server, command, "appName: 'cutline'");
    }

    public static Trap on(MongoClient server, String command, String condition) {
        return set(server, command, "errorCode: %d, %s".formatted(CONFLICTING_OPERATION, condition));
    }

    /** The command waits in the server instead, until it is killed. */
    static Trap stalling(MongoClient server, String command, String condition) {
        return set(server, command, "blockConnection: true, blockTimeMS: 600000, " + condition);
    }

    private static Trap set(MongoClient server, String command, String effect) {
        String data = "{failCommands: ['%s'], %s}".formatted(command, effect);
        String set = "{configureFailPoint: 'failCommand', mode: 'alwaysOn', data: %s}".formatted(data);
        return new Trap(
                server, Menagerie.run(server, "admin", set).getNumber("count").longValue());
    }

    public void awaitHits(int hits) {
        Menagerie.run(
                server,
                "admin",
                "{waitForFailPoint: 'failCommand', timesEntered: %d, maxTimeMS: 90000}".formatted(earlierHits + hits));
    }

    @Override
    public void close() {
        Menagerie.run(server, "admin", "{configureFailPoint: 'failCommand', mode: 'off'}");
    }
}
