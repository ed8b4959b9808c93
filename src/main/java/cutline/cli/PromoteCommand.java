package cutline.cli;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.base.Units;
import cutline.cli.input.Times;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.cli.output.ProgressLine;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.mongo.AnnouncedResult;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.standby.StandbyStatus;
import cutline.standby.Standbys;
import cutline.standby.promotion.PromotionPlan;
import cutline.standby.protocol.Promotion;
import cutline.standby.protocol.StandbyOrders;
import cutline.store.Nesting;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "promote",
        description = "Make this standby exactly as its source was at one time, and open it for writes.",
        footer = {
            "%nExamples:",
            "  cutline promote --latest --store s3://backups/prod2",
            "  cutline promote --time 2027-01-05T14:03:07Z --dry-run"
        })
final class PromoteCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(50);

    /** A source that is up stores something every few seconds. */
    private static final Duration STILL_LOGGING = Duration.ofSeconds(30);

    static final class When {
        @Option(names = "--latest", description = "The newest time that the source's store can give.")
        boolean latest;

        @Option(names = "--time", paramLabel = "TIME", description = "Like 2027-01-05T14:03:07Z, or 1799157787,4.")
        @Nullable
        ClusterTime time;
    }

    @ArgGroup(multiplicity = "1")
    When when = new When();

    @Option(
            names = "--store",
            paramLabel = "s3://BUCKET/PREFIX",
            description = "Then back this cluster up there, as 'cutline init' does.")
    @Nullable
    String url;

    @Option(names = "--endpoint", paramLabel = "URL", description = StoreOption.ENDPOINT_HELP)
    @Nullable
    String endpoint;

    @Option(names = "--users", description = "Take the source's users and roles too.")
    boolean users;

    @Option(names = "--dry-run", description = "Show the plan, and change nothing.")
    boolean dryRun;

    @Option(
            names = {"-y", "--yes"},
            description = "Do not ask first.")
    boolean yes;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    private final Clock clock = new SystemClock();

    @Override
    public Integer call() {
        if (url == null && endpoint != null) {
            throw new WrongUsage("--endpoint goes with --store; the standby already knows its source's endpoint");
        }
        StoreAddress own = url == null ? null : StoreOption.parse(url, endpoint);
        try (Cluster connected = cluster.connect();
                OpenStores stores = new OpenStores()) {
            Standbys standbys = new Standbys(connected);
            StandbyStatus standby = Failovers.outlast(standbys::status);
            if (own != null
                    && own.isSameFolder(standby.from())
                    && (endpoint == null
                            || Objects.equals(own.endpoint(), standby.from().endpoint()))) {
                throw new Refused(
                        own + " is the source's store, which a standby never writes to; give --store another");
            }
            if (url != null) {
                Nesting.requireNoClash(StoreOption.parseBeside(standby.from(), url, endpoint), standby.from());
                InitCommand.requireRightToChooseStore(connected);
            }
            Archive source = stores.apply(standby.from());
            ClusterTime time = TypedTime.settle(source, Objects.requireNonNullElse(when.time, Times.LATEST), output);
            ArchiveView view = source.view();
            PromotionPlan plan = Failovers.outlast(() -> standbys.checkPromotion(
                    source, time, standby.state().source().pairs()));
            ClusterTime lastStored = view.groups().stream()
                    .map(group -> group.log().readThrough())
                    .reduce(ClusterTime.MIN, ClusterTime::max);
            String text = describe(standby, plan, lastStored);
            if (dryRun) {
                Standbys.checkLogTo(time, source, standby);
                output.result(
                        Json.object(
                                "time",
                                time,
                                "collections",
                                plan.desired().collections().size(),
                                "excluded",
                                plan.excluded(),
                                "sourceIsLogging",
                                isLogging(standby, lastStored),
                                "standby",
                                StandbyReport.json(standby)),
                        text);
                return ExitStatus.DONE;
            }
            if (yes) {
                output.note(text);
            } else {
                Consent.require(output, text);
            }
            Optional<PromotedBackups> backups = Optional.ofNullable(own)
                    .map(_ -> PromotedBackups.arrange(
                            connected.control(), output, initArguments(connected, standby.from())));
            Result result;
            try {
                result = promote(
                        connected,
                        standby.state().operation(),
                        new Promotion(Operation.newId(clock.now()), time, users));
            } catch (Refused busy) {
                backups.ifPresent(PromotedBackups::withdraw);
                throw busy;
            }
            backups.ifPresent(result.done() ? arranged -> arranged.awaitStart(clock) : PromotedBackups::withdraw);
            return Outcomes.ended(output, result);
        }
    }

    private static boolean isLogging(StandbyStatus standby, ClusterTime lastStored) {
        return standby.ageOf(lastStored).compareTo(STILL_LOGGING) < 0;
    }

    private String describe(StandbyStatus standby, PromotionPlan plan, ClusterTime lastStored) {
        ClusterTime time = plan.desired().past().time();
        List<String> lines = new ArrayList<>();
        lines.add("Promote this standby to " + time.describe() + ", with "
                + Units.count(plan.desired().collections().size(), "collection") + " from " + standby.from() + ".");
        lines.add("It is " + StandbyReport.position(standby) + ", and " + StandbyReport.readiness(standby) + ".");
        standby.time()
                .filter(time::isBefore)
                .ifPresent(
                        reached -> lines.add(
                                "It goes back by " + Units.span(Duration.between(time.instant(), reached.instant()))
                                        + ": each document written since is looked up, and each index dropped since is built again."));
        String age = Units.span(standby.ageOf(lastStored));
        lines.add(
                isLogging(standby, lastStored)
                        ? "The source was still logging " + age
                                + " ago. Stop its clients: what they write after that time never comes here."
                        : "The source has stored nothing for " + age + ".");
        if (!plan.excluded().isEmpty()) {
            lines.add("Left out, as the source excluded it from its backups: " + Units.some(plan.excluded()) + ".");
        }
        lines.add(
                url == null
                        ? "Afterwards 'cutline init --store' starts this cluster's own backups."
                        : "Afterwards it is backed up to " + url + ".");
        return String.join("\n", lines);
    }

    private Result promote(Cluster connected, String id, Promotion promotion) {
        Control control = connected.control();
        StandbyOrders orders = new StandbyOrders(control, id);
        String user = User.on(connected);
        connected.offerRouters();
        // The source's users may lack the login that waits here.
        Optional<AnnouncedResult> announced =
                users ? Optional.of(AnnouncedResult.listen(connected.config(), id)) : Optional.empty();
        try (ProgressLine progress = output.progress()) {
            Failovers.outlast(() -> {
                orders.promote(promotion);
                return promotion;
            });
            control.cappedTables()
                    .audit(
                            id,
                            user,
                            "asked for a promotion to " + promotion.time().describe(),
                            null);
            while (true) {
                Optional<Result> result = Failovers.outlast(() -> {
                    if (progress.due()) {
                        control.operations()
                                .running()
                                .flatMap(running -> StandbyStatus.read(connected, running))
                                .ifPresent(now -> progress.update(doing(now), 0, 0));
                    }
                    return orders.outcomeOf(promotion);
                });
                if (result.isPresent()) {
                    return result.get();
                }
                clock.sleep(POLL);
            }
        } catch (MongoException e) {
            return announced
                    .flatMap(AnnouncedResult::await)
                    .map(ended -> orders.outcomeOf(promotion, ended))
                    .orElseThrow(() -> new UnknownOutcome(id, Errors.explain(e)));
        }
    }

    private static String doing(StandbyStatus standby) {
        Stream<String> troubles = standby.byReason(StandbyStatus.Mirrored::trouble).stream();
        Stream<String> notes =
                standby.shards().stream().map(StandbyStatus.Mirrored::doing).filter(note -> !note.isEmpty());
        return Streams.concat(
                        Stream.ofNullable(standby.leaderTrouble()), troubles, standby.spareTroubles().stream(), notes)
                .findFirst()
                .orElse(standby.state().phase().label());
    }

    private List<String> initArguments(Cluster connected, StoreAddress source) {
        Optional<StoreAddress> saved = Failovers.outlast(
                        () -> connected.control().settings().value(Rows.ONLY))
                .map(Settings::store);
        List<String> arguments = Lists.newArrayList("init", "--store=" + url);
        arguments.add("--endpoint=" + ownEndpoint(saved, source));
        Optional.ofNullable(cluster.typed).ifPresent(given -> arguments.add("--cluster=" + given));
        return arguments;
    }

    /** If none is typed, it is that of the store which the cluster has {@code saved}, or else the source's. */
    String ownEndpoint(Optional<StoreAddress> saved, StoreAddress source) {
        String own = Objects.requireNonNull(url);
        StoreAddress known = saved.filter(store ->
                        store.scheme() == StoreOption.parse(own, endpoint).scheme())
                .orElse(source);
        return Objects.requireNonNullElse(
                StoreOption.parseBeside(known, own, endpoint).endpoint(), StoreAddress.AMAZON);
    }
}
