package cutline.restore.preflight;

import com.google.common.collect.Lists;
import cutline.base.Clock;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.fence.RunningWrite;
import cutline.restore.plan.Scope;
import cutline.restore.schema.RenameWait;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonRegularExpression;
import org.bson.BsonString;

/**
 * Other clients' long commands that a restore would have to wait for with live data half changed, or that would change
 * what it has restored when they end.
 *
 * @param servers a router, or the primary of each group
 * @param blocking whether writes may be blocked
 * @param writes those to look among. A whole restore ends them under its block instead; see {@link EarlierWrites}
 */
record RunningOperations(
        Hosts hosts, List<Endpoint> servers, Scope scope, boolean blocking, Supplier<List<RunningWrite>> writes) {
    private static final Duration POLL = Duration.ofMillis(250);
    private static final String BUILD_INDEXES = "createIndexes";
    private static final String RESHARD = "reshardCollection";
    /** It may be that of the last restore, which did not wait for it. */
    private static final String ENDING_RENAME = "the end of renameCollection";

    private static final Duration ENDING_RENAME_PATIENCE = Duration.ofMinutes(2);
    private static final String COORDINATOR = "Coordinator";
    /** Each names its collection, and takes as long as reading all of it. */
    private static final List<String> LONG_COMMANDS = List.of(BUILD_INDEXES, "collMod", "convertToCapped", "compact");

    private static final Map<String, String> HOW_TO_STOP = Map.of(
            BUILD_INDEXES, "dropIndexes",
            RESHARD, "abortReshardCollection");

    /**
     * @param on a database, or {@code DB.COLLECTION}
     * @param coordinated whether the whole cluster takes part. The write block waits for those, and ends the others
     */
    private record Running(String command, String on, boolean coordinated, String id) {
        Running(String command, String on, boolean coordinated) {
            this(command, on, coordinated, "");
        }

        /** Its id tells one long command from many short ones. */
        static Running of(RunningWrite write) {
            return new Running(write.command(), write.target().toString(), false, write.host() + write.id());
        }

        String describe() {
            return command + " on "
                    + (Scope.namesDatabase(on) ? on : Name.parse(on).visible())
                    + (HOW_TO_STOP.containsKey(command) ? " (" + HOW_TO_STOP.get(command) + " stops it)" : "");
        }
    }

    /**
     * Refuses unless those that are in the way now end within {@code patience}. Any that begin meanwhile are left to the
     * next call, or a busy cluster could never be restored.
     */
    void awaitEnd(Clock clock, Duration patience, Consumer<String> waitingFor) {
        awaitEnd(this::inTheWay, clock, patience, waitingFor);
    }

    /** The same for {@code writes} alone. */
    static void awaitEndOf(
            Supplier<List<RunningWrite>> writes, Clock clock, Duration patience, Consumer<String> waitingFor) {
        awaitEnd(() -> Set.copyOf(Lists.transform(writes.get(), Running::of)), clock, patience, waitingFor);
    }

    private static void awaitEnd(
            Supplier<Set<Running>> inTheWay, Clock clock, Duration patience, Consumer<String> waitingFor) {
        Duration start = clock.uptime();
        for (Set<Running> left = new HashSet<>(inTheWay.get()); !left.isEmpty(); left.retainAll(inTheWay.get())) {
            boolean isEnding =
                    left.stream().allMatch(running -> running.command().equals(ENDING_RENAME));
            String described = Units.some(
                    left.stream().map(Running::describe).distinct().sorted().toList());
            if (clock.since(start).compareTo(isEnding ? patience.plus(ENDING_RENAME_PATIENCE) : patience) > 0) {
                throw new Refused(
                        "the cluster is running " + described + "; let that finish or stop it, and restore again");
            }
            waitingFor.accept(described);
            clock.sleep(POLL);
        }
    }

    private Set<Running> inTheWay() {
        List<Running> running = new ArrayList<>(reshardings());
        Parallel.map(Hosts.GROUPS_AT_ONCE, servers, this::runningOn).forEach(running::addAll);
        if (!scope.whole()) {
            writes.get().stream()
                    .filter(write -> write.kind().carriesDocuments())
                    .map(Running::of)
                    .forEach(running::add);
        }
        return running.stream().filter(this::isInTheWay).collect(Collectors.toSet());
    }

    private boolean isInTheWay(Running operation) {
        boolean holdsUpTheBlock = operation.coordinated() && blocking;
        if (Scope.namesDatabase(operation.on())) {
            return holdsUpTheBlock || scope.touches(operation.on());
        }
        Name name = Name.parse(operation.on());
        return !name.inStaging() && (holdsUpTheBlock || (!scope.whole() && scope.covers(name)));
    }

    private List<Running> reshardings() {
        return hosts.reshardings().stream()
                .map(operation -> new Running(RESHARD, Fields.text(operation, "ns"), true))
                .toList();
    }

    /** An operator's login may not see other users' commands, but the catalog shows it the indexes being built. */
    private List<Running> runningOn(Endpoint server) {
        List<Running> running = new ArrayList<>();
        if (!Rejected.unless(() -> running.addAll(commands(server)), ErrorCodes.UNAUTHORIZED)) {
            Rejected.unless(() -> running.addAll(unfinishedIndexes(server)), ErrorCodes.UNAUTHORIZED);
        }
        return running;
    }

    private static List<Running> commands(Endpoint server) {
        BsonDocument present = Fields.of("$exists", true);
        List<BsonDocument> kinds = new ArrayList<>();
        LONG_COMMANDS.forEach(command -> kinds.add(Fields.of("command." + command, Fields.of("$type", "string"))));
        // A DDL coordinator is listed without an opid. The threads of migrations and transactions have such names too.
        kinds.add(Fields.of(
                "desc",
                new BsonRegularExpression("^[A-Z][A-Za-z]+" + COORDINATOR + "$"),
                "opid",
                Fields.of("$exists", false)));
        return aggregate(
                        server,
                        Fields.of("$currentOp", Fields.of("allUsers", true)),
                        Fields.of("$match", Fields.of("ns", present, "$or", kinds)))
                .stream()
                .flatMap(RunningOperations::read)
                .toList();
    }

    private static Stream<Running> read(BsonDocument operation) {
        String namespace = Fields.text(operation, "ns");
        BsonDocument command = operation.getDocument("command", new BsonDocument());
        String thread = operation.isString("desc") ? Fields.text(operation, "desc") : "";
        if (thread.endsWith(COORDINATOR)) {
            String name = operation.get("currentPhase") instanceof BsonString phase
                            && RenameWait.LAST_PHASES.contains(phase.getValue())
                    ? ENDING_RENAME
                    : Character.toLowerCase(thread.charAt(0))
                            + thread.substring(1).replace(COORDINATOR, "");
            Stream<String> renamedTo = command.isString("to") ? Stream.of(Fields.text(command, "to")) : Stream.of();
            return Stream.concat(Stream.of(namespace), renamedTo).map(on -> new Running(name, on, true));
        }
        String db = Scope.db(namespace);
        return LONG_COMMANDS.stream()
                .filter(command::isString)
                .map(name -> new Running(name, db + "." + Fields.text(command, name), false));
    }

    private static List<Running> unfinishedIndexes(Endpoint server) {
        return aggregate(
                        server,
                        Fields.of("$listCatalog", Fields.of()),
                        Fields.of("$match", Fields.of("md.indexes.ready", false)))
                .stream()
                .map(entry -> new Running(BUILD_INDEXES, Fields.text(entry, "ns"), false))
                .toList();
    }

    private static List<BsonDocument> aggregate(Endpoint server, BsonDocument... stages) {
        return server.all(Server.ADMIN, Fields.of("aggregate", 1, "pipeline", List.of(stages), "cursor", Fields.of()));
    }
}
