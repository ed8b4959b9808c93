package cutline.cli;

import com.google.common.base.Suppliers;
import cutline.archive.Archive;
import cutline.archive.Span;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.base.Units;
import cutline.cli.input.Filters;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Output;
import cutline.cli.output.ProgressLine;
import cutline.control.Operation;
import cutline.filter.FieldPath;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.restore.Restores;
import cutline.restore.plan.NameChoice;
import cutline.restore.plan.NamePatterns;
import cutline.restore.plan.Scope;
import cutline.store.FreshView;
import cutline.undo.MatchedCollections;
import cutline.undo.SecondRun;
import cutline.undo.UndoPlan;
import cutline.undo.UndoRequest;
import cutline.undo.Undos;
import cutline.undo.write.Pace;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "undo",
        description = {
            "Take back a span's changes to some collections, and keep every later write.",
            "Clients go on writing. It shows its plan first, and an undo can itself be undone."
        },
        footer = {
            "%nExamples:",
            "  cutline undo shop.orders --since '1 hour ago' --bad '{\"price\": 0}'",
            "  cutline undo shop.orders --since 2027-01-05T14:03:07Z --until 2027-01-05T14:09:00Z --field price",
            "  cutline undo 'shop.*' --since '1 hour ago' --where '{\"tenant\": 7}' --deletes",
            "  cutline undo shop.orders --reverse 20270105-143000-3fa9c1"
        })
final class UndoCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "PATTERN",
            arity = "1..*",
            description = "DB.COLL, by the name that it had then. * matches anything.")
    List<String> patterns = new ArrayList<>();

    @Option(names = "--except", paramLabel = "PATTERN", description = "Not this DB or DB.COLL. Repeatable.")
    List<String> except = new ArrayList<>();

    @Option(
            names = "--deletes",
            description = "Only put back deleted documents, as they last were. Nothing is removed.")
    boolean deletes;

    @ArgGroup(exclusive = false)
    @Nullable
    SpanOptions span;

    @Option(
            names = "--bad",
            paramLabel = "JSON",
            description = "A filter for the damage. Only the write after which a document first matches is taken back.")
    @Nullable
    String bad;

    @Option(
            names = "--where",
            paramLabel = "JSON",
            description = "Only documents that match at either end of the span.")
    @Nullable
    String where;

    @Option(names = "--field", paramLabel = "PATH", description = "Only this field; no inserts or deletes. Repeatable.")
    List<FieldPath> fields = new ArrayList<>();

    @Option(
            names = "--counter",
            paramLabel = "PATH",
            description = "Subtract the damage from this number, even if it has changed since. Repeatable.")
    List<FieldPath> counters = new ArrayList<>();

    @Option(names = "--reverse", paramLabel = "ID", description = "Take back the writes of this earlier undo instead.")
    @Nullable
    String reverse;

    @Option(
            names = "--pace",
            paramLabel = "gentle|full",
            description = "Default: gentle. At full pace it is faster, and clients wait longer.")
    Pace pace = Pace.GENTLE;

    @Option(
            names = {"--yes", "-y"},
            description = "Go ahead without a plan or a question.")
    boolean yes;

    @Option(names = "--dry-run", description = "Show the plan, and change nothing.")
    boolean dryRun;

    @Option(names = "--no-wait", description = "Print the undo's id and return.")
    boolean noWait;

    @Mixin
    ClusterOption clusterOption;

    @Mixin
    LockWait lockWait;

    @Mixin
    Output output;

    @Spec
    CommandSpec spec;

    /** Without {@code --bad}, a span that grew during a wait for the lock would take back the good writes of that time. */
    private @Nullable Span beforeWaiting;

    @Override
    public Integer call() {
        validate();
        try (Cluster cluster = clusterOption.connect();
                OpenStores stores = new OpenStores()) {
            return lockWait.outlast(output, () -> attempt(new Restores(cluster, stores, new SystemClock())));
        }
    }

    private int attempt(Restores restores) {
        Cluster cluster = restores.cluster();
        Archive archive = Failovers.outlast(() -> {
            if (beforeWaiting == null && span != null && bad == null && lockWait.limit != null) {
                beforeWaiting = span.settle(restores.source(null), subject(), output);
            }
            if (!dryRun) {
                restores.requireIdle();
            }
            return restores.source(null);
        });
        UndoRequest asked = Failovers.outlast(() -> request(cluster, archive));
        UndoRequest request = Failovers.outlast(() -> SecondRun.limit(cluster, asked));
        if (!request.until().equals(asked.until())) {
            output.note("This undo has been run before, so it ends where it did then, at "
                    + request.until().describe() + ". To take back later writes too, give --until a date and time.");
        }
        if (yes && !dryRun) {
            reading(() -> Undos.check(cluster, archive, request));
        } else {
            UndoPlanScreen plan = new UndoPlanScreen(request, reading(() -> plan(cluster, archive, request)));
            if (dryRun) {
                output.result(plan.json(), plan.text());
                return ExitStatus.DONE;
            }
            Consent.require(output, plan.text());
        }
        return run(restores, request);
    }

    private void validate() {
        patterns.stream()
                .filter(typed -> !typed.contains(NamePatterns.ANY))
                .forEach(typed -> new CollectionOption(typed).validate());
        if (deletes && (bad != null || reverse != null || !fields.isEmpty() || !counters.isEmpty())) {
            throw new WrongUsage(
                    "--deletes puts back whole documents, so --bad, --field, --counter and --reverse do not go with it");
        }
        if (reverse == null && span == null) {
            throw new WrongUsage("say when the damage began, with --since; 'cutline changes' helps to find that");
        }
        if (reverse != null && (span != null || bad != null || !counters.isEmpty())) {
            throw new WrongUsage("--reverse takes back exactly that undo's writes, so --since, --until, --bad and"
                    + " --counter do not go with it");
        }
        filter("--where", where);
        filter("--bad", bad);
    }

    private UndoRequest request(Cluster cluster, Archive archive) {
        UndoRequest reversal = reverse == null ? null : Undos.reversal(cluster.control(), reverse.strip(), archive);
        Span times = reversal == null
                ? Objects.requireNonNullElseGet(
                        beforeWaiting, () -> Objects.requireNonNull(span).settle(archive, subject(), output))
                : new Span(reversal.since(), reversal.until());
        List<String> names = names(archive, times, reversal);
        Past.awaitIfRecent(archive, names, times.to());
        return new UndoRequest(
                names.getFirst(),
                times.from(),
                times.to(),
                span == null || !SpanOptions.isOpenEnded(spec),
                filter("--where", where),
                filter("--bad", bad),
                dotted(fields),
                reversal == null ? dotted(counters) : reversal.counters(),
                reversal == null ? null : reversal.reverses(),
                pace,
                cluster.connector().hosts(),
                deletes,
                names.subList(1, names.size()));
    }

    /** Null if it may be about several collections. */
    private @Nullable TypedName subject() {
        return patterns.size() > 1 || patterns.getFirst().contains(NamePatterns.ANY)
                ? null
                : new TypedName("the name", patterns.getFirst());
    }

    private List<String> names(Archive archive, Span times, @Nullable UndoRequest reversal) {
        Supplier<Set<String>> known = Suppliers.memoize(() -> TypedName.namesAt(archive.view(), List.of(times.from())));
        NameChoice choice = new NameChoice(
                TypedName.patterns("the name", patterns, known), TypedName.patterns("--except", except, known));
        if (reversal != null) {
            List<String> chosen =
                    reversal.namespaces().stream().filter(choice::chooses).toList();
            if (chosen.isEmpty()
                    || Stream.of(choice.only(), choice.except())
                            .anyMatch(typed -> typed.unmatchedIn(reversal.namespaces())
                                    .findAny()
                                    .isPresent())) {
                throw new Refused("undo " + reversal.reverses() + " was of " + Units.some(reversal.namespaces())
                        + ", not of " + choice);
            }
            return chosen;
        }
        if (except.isEmpty()
                && choice.only().patterns().isEmpty()
                && choice.only().names().stream().noneMatch(Scope::namesDatabase)) {
            return choice.only().names();
        }
        Past.awaitIfRecent(archive, List.of(), times.to());
        MatchedCollections matched = FreshView.retrying(() -> MatchedCollections.of(
                archive, times, choice.only(), choice.except(), bad == null && fields.isEmpty() && counters.isEmpty()));
        matched.excluded()
                .forEach(name -> output.note("Not undone, as it is excluded from the backups: " + name + "."));
        return matched.names();
    }

    private UndoPlan plan(Cluster cluster, Archive archive, UndoRequest request) {
        try (ProgressLine progress = output.progress()) {
            return UndoPlan.of(
                    cluster,
                    Undos.check(cluster, archive, request),
                    (done, total) -> progress.update("Reading what was written", done, total));
        }
    }

    private static <T> T reading(Supplier<T> work) {
        return FreshView.retrying(() -> Failovers.outlast(work));
    }

    private int run(Restores restores, UndoRequest request) {
        Cluster cluster = restores.cluster();
        UndoRequest sealed = Failovers.outlast(() -> {
            restores.requireAgents();
            return request.withEachFilter(cluster.sealing()::seal);
        });
        Operation undo = Undos.operation(sealed, User.on(cluster), Instant.now());
        Orders.place(cluster.control(), undo, UndoPlanScreen.describe(request));
        if (noWait) {
            return Outcomes.running(output, undo.id(), null);
        }
        output.note("Started undo " + undo.id() + " of " + UndoPlanScreen.describe(request)
                + ". It goes on if you stop waiting.");
        return Outcomes.await(output, cluster, undo.id(), null);
    }

    private static @Nullable BsonDocument filter(String option, @Nullable String typed) {
        return typed == null ? null : Filters.parse(option, typed);
    }

    private static List<String> dotted(List<FieldPath> paths) {
        return paths.stream().map(FieldPath::toString).toList();
    }
}
