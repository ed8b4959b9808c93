package cutline.restore.fence;

import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.mongo.Sessions;
import cutline.past.Name;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonRegularExpression;

/**
 * Has the server refuse a change that arrives late, where the change itself has no UUID or transaction to fence it.
 *
 * <p>The change goes straight to a group's primary as an {@code applyOps}, whose first entry inserts into a <i>token</i>: a
 * collection with a name that is never used again. Once the token is dropped, the server stops at that entry. A sender makes
 * its own token, and uses it only if it is still current afterwards. So whoever replaces it, or ends its work, finds that
 * token and can {@link #revoke} it. Revoking is always safe: a sender that is still current just makes another.
 */
public final class CommandFence {
    private static final String TOKENS = "cutline.token.";
    private static final BsonRegularExpression ANY_TOKEN = new BsonRegularExpression("^\\Q" + TOKENS);
    private static final int ENTRIES_IN_COMMAND = 1000;
    private static final RetryPolicy<Boolean> UNTIL_THEY_END = RetryPolicy.<Boolean>builder()
            .handleResult(false)
            .abortOn(RuntimeException.class)
            .withDelay(Duration.ofMillis(20))
            .withMaxAttempts(-1)
            .withMaxDuration(Duration.ofSeconds(30))
            .build();

    private final Runnable stillCurrent;
    private final Map<Endpoint, String> tokens = new ConcurrentHashMap<>();

    /** {@code stillCurrent} throws unless nobody had replaced the sender, or ended its work, when the call began. */
    public CommandFence(Runnable stillCurrent) {
        this.stillCurrent = stillCurrent;
    }

    /** Once it has returned, nothing that was sent to {@code group} before the call can still take effect. */
    public static void revoke(Endpoint group) {
        for (String token : tokensOn(group)) {
            Rejected.unless(
                    () -> group.configure(Server.ADMIN, Fields.of("drop", token)), ErrorCodes.NAMESPACE_NOT_FOUND);
        }
        group.awaitMajority(); // A drop by somebody else could still be rolled back.
        if (!Failsafe.with(UNTIL_THEY_END).get(() -> noneIsPastItsToken(group))) {
            throw new MongoException("a command of an earlier holder is still running");
        }
    }

    public static void revokeEverywhere(Hosts hosts) {
        // A router, which a command may have been given, drops nothing in admin.
        List<Endpoint> primaries = Stream.concat(Stream.of(hosts.leadingPrimary()), hosts.dataGroups().stream())
                .distinct()
                .toList();
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, primaries, CommandFence::revoke);
    }

    /** Throws if the sender has been replaced. By itself this stops nothing that is sent afterwards. */
    public void check() {
        stillCurrent.run();
    }

    /** Applies {@link FencedEdit}s of documents, in order but not atomically. Their collections must exist. */
    public void write(Endpoint group, List<BsonDocument> edits) {
        write(group, edits, new BsonDocument());
    }

    /** {@code options} are those of {@code applyOps}. */
    public void write(Endpoint group, List<BsonDocument> edits, BsonDocument options) {
        for (List<BsonDocument> some : Lists.partition(edits, ENTRIES_IN_COMMAND)) {
            withToken(group, some, command -> {
                command.putAll(options);
                group.change(Server.ADMIN, command);
            });
        }
    }

    /** Applies {@link FencedEdit#command}s. One whose collection or index is gone does nothing. See {@link GlobalLock} for the cost. */
    public void command(Endpoint group, List<BsonDocument> commands) {
        command(group, commands, GlobalLock.USUAL_PATIENCE);
    }

    public void command(Endpoint group, List<BsonDocument> commands, Duration patience) {
        for (List<BsonDocument> some : Lists.partition(commands, GlobalLock.COMMANDS_AT_ONCE)) {
            withToken(group, some, command -> GlobalLock.apply(group, command, patience));
        }
    }

    private void withToken(Endpoint group, List<BsonDocument> edits, Consumer<BsonDocument> send) {
        while (true) {
            String token = tokens.computeIfAbsent(group, this::newToken);
            List<BsonDocument> entries = new ArrayList<>();
            entries.add(FencedEdit.insert(new Name(Server.ADMIN, token), Fields.of("_id", 0)));
            entries.addAll(edits);
            try {
                send.accept(Fields.of("applyOps", entries, "alwaysUpsert", false, "comment", token));
                return;
            } catch (Rejected rejected) {
                if (rejected.code() != ErrorCodes.NAMESPACE_NOT_FOUND
                        || tokensOn(group).contains(token)) {
                    throw rejected;
                }
                tokens.remove(group, token);
            }
        }
    }

    private String newToken(Endpoint group) {
        // Each try has a name of its own, as an earlier one could arrive after the token is revoked.
        String token = Endpoint.retrying(() -> {
            String name = TOKENS + UUID.randomUUID();
            group.configureOnce(Server.ADMIN, Fields.of("create", name));
            return name;
        });
        try {
            stillCurrent.run();
        } catch (RuntimeException replaced) {
            group.configure(Server.ADMIN, Fields.of("drop", token));
            throw replaced;
        }
        return token;
    }

    /** The entries are not atomic. A command that has passed the first holds its locks until the last. */
    private static boolean noneIsPastItsToken(Endpoint group) {
        List<BsonDocument> running = Sessions.operations(
                group, Fields.of("command.comment", ANY_TOKEN, "locks.Global", Fields.of("$exists", true)));
        return running.isEmpty()
                || tokensOn(group)
                        .containsAll(Lists.transform(
                                running, command -> Fields.text(command.getDocument("command"), "comment")));
    }

    private static Set<String> tokensOn(Endpoint group) {
        BsonDocument list = Fields.of("listCollections", 1, "nameOnly", true, "filter", Fields.of("name", ANY_TOKEN));
        return group.all(Server.ADMIN, list).stream()
                .map(collection -> Fields.text(collection, "name"))
                .collect(Collectors.toSet());
    }
}
