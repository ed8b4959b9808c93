package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.LaterRecords;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Columns;
import cutline.mongo.Cluster;
import cutline.owner.SameStore;
import cutline.owner.StoreOwnership;
import cutline.owner.StoreRecords;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Mixed into a command, this finds its store: the one named by {@code --from}, or else the cluster's own. */
public final class StoreOption {
    static final String URL_HELP = "s3://BUCKET/PREFIX, az://CONTAINER/PREFIX, gs://BUCKET/PREFIX or file:///FOLDER.";
    static final String ENDPOINT_HELP = "The store's server, unless it is known or its cloud's own.";

    private static final String IGNORE_LATER = "--ignore-later-records";
    private static final int LATER_SHOWN = 20;

    @Spec(Spec.Target.MIXEE)
    CommandSpec mixee;

    @Mixin
    ClusterOption cluster;

    @Option(names = "--from", paramLabel = "URL", description = "This store, not the cluster's own.")
    @Nullable
    String url;

    @Option(names = "--endpoint", paramLabel = "URL", description = ENDPOINT_HELP)
    @Nullable
    String endpoint;

    @Option(
            names = "--from-profile",
            paramLabel = "NAME",
            description =
                    "The AWS profile with that store's credentials and key, on this host and on any agent that reads it.")
    @Nullable
    String profile;

    @Option(
            names = "--as-of",
            paramLabel = "TIME",
            description = "Read that store as it was then, such as before a wipe. Its bucket must have versioning.")
    @Nullable
    ClusterTime asOf;

    @Option(
            names = IGNORE_LATER,
            description = "With --as-of, go on without the withdrawals and erasures that were made after that time.")
    boolean ignoreLater;

    /** For a command that takes no other store. The options are still read, so that it can say why. */
    static void hideOtherStores(CommandLine command) {
        CommandSpec spec = command.getCommandSpec();
        for (String name : List.of("--from", "--endpoint", "--from-profile", "--as-of", IGNORE_LATER)) {
            OptionSpec option = spec.findOption(name);
            spec.remove(option).addOption(option.toBuilder().hidden(true).build());
        }
    }

    static StoreAddress parse(String url, @Nullable String endpoint) {
        try {
            return StoreAddress.parse(url, endpoint);
        } catch (IllegalArgumentException wrong) {
            throw new WrongUsage(String.valueOf(wrong.getMessage()));
        }
    }

    /** With no endpoint typed, it is that of {@code known}: a forgotten one must not send data and credentials to a cloud. */
    static StoreAddress parseBeside(StoreAddress known, String url, @Nullable String endpoint) {
        return parse(url, endpoint == null || endpoint.isBlank() ? known.endpointFor(url) : endpoint);
    }

    /** The {@code --cluster} option, which this mixin includes. */
    public ClusterOption cluster() {
        return cluster;
    }

    /** Empty without {@code --from}. */
    public Optional<StoreAddress> from() {
        if (url == null && endpoint != null) {
            throw new WrongUsage("--endpoint goes with --from; the cluster already knows its own store's endpoint");
        }
        if (url == null && (profile != null || asOf != null)) {
            throw new WrongUsage(
                    (profile != null ? "--from-profile" : "--as-of") + " goes with --from s3://BUCKET/PREFIX");
        }
        if (ignoreLater && asOf == null) {
            throw new WrongUsage(IGNORE_LATER + " goes with --as-of");
        }
        Instant second = asOf == null ? null : asOf.instant();
        if (second != null && second.plusSeconds(1).isAfter(Instant.now())) {
            throw new WrongUsage("--as-of must be a second that has passed, and " + second + " has not");
        }
        return Optional.ofNullable(url)
                .map(given -> parse(given, endpoint).withProfile(profile).withAsOf(second));
    }

    /** For a {@code --from} that takes the place of {@code known}; see {@link #parseBeside}. */
    StoreAddress fromBeside(StoreAddress known) {
        return parseBeside(known, Objects.requireNonNull(url), endpoint).withProfile(profile);
    }

    /** Like {@link #from}, for a command that is about to read it. It refuses an earlier state that is known to mislead. */
    Optional<StoreAddress> checkedFrom() {
        Optional<StoreAddress> from = from();
        from.filter(address -> address.asOf() != null && !ignoreLater).ifPresent(StoreOption::requireNoLaterRecords);
        return from;
    }

    private static void requireNoLaterRecords(StoreAddress address) {
        List<String> later = Stores.withLaterObjects(
                address,
                LaterRecords.FOLDERS,
                (store, objects) ->
                        LaterRecords.describe(new Archive(store).withdrawals().read(), store, objects));
        if (later.isEmpty()) {
            return;
        }
        List<String> lines = new ArrayList<>();
        lines.add("as of " + address.asOf() + " the store lacks these later records, so it may offer times that are"
                + " wrong, and bring back erased documents:");
        later.stream().limit(LATER_SHOWN).forEach(line -> lines.add("  " + Columns.printable(line)));
        if (later.size() > LATER_SHOWN) {
            lines.add("  and " + (later.size() - LATER_SHOWN) + " more");
        }
        lines.add("To heed one, give its date as --as-of, if that is before the first damage. To go on without them, as"
                + " when a thief made them, add " + IGNORE_LATER + ".");
        throw new Refused(String.join("\n", lines));
    }

    /** With {@code --from} this needs no cluster. */
    public StoreAddress address() {
        return checkedFrom().orElseGet(() -> {
            if (!cluster.isGiven()) {
                throw new WrongUsage("which store? Give --from s3://BUCKET/PREFIX, or --cluster mongodb://MONGOS:PORT");
            }
            return cluster.read(
                    connected -> connected.control().requireSettings().store());
        });
    }

    /** For a command that changes the store. Unless {@code --from} names it, it must hold this cluster's history. */
    public ObjectStore openToChange() {
        StoreAddress address = address();
        ObjectStore store = Stores.open(address);
        if (from().isEmpty()) {
            try {
                return cluster.read(connected -> {
                    new StoreOwnership(connected, address, new Archive(store)).require();
                    new SameStore(connected.control(), address, store).requireAfresh();
                    return store;
                });
            } catch (RuntimeException e) {
                store.close();
                throw e;
            }
        }
        return store;
    }

    /** See {@link User}. With {@code --from} there is no login. */
    String user() {
        if (from().isPresent()) {
            return User.local();
        }
        try (Cluster connected = cluster.connect()) {
            return User.on(connected);
        }
    }

    /** Lets the cluster see a change to its store's records at once, as that store may be lost a moment later. */
    void tellCluster(ObjectStore changed) {
        if (from().isEmpty()) {
            try (Cluster connected = cluster.connect()) {
                new StoreRecords(connected.control(), new Archive(changed)).reconcile();
            }
        }
    }

    /** Adds to the cluster's events, for the status page too. With {@code --from} there is no cluster to tell. */
    void post(String job, String event) {
        if (from().isEmpty()) {
            try (Cluster connected = cluster.connect()) {
                connected.control().cappedTables().audit(job, User.on(connected), event, null);
            }
        }
    }

    public ObjectStore open() {
        return open(address());
    }

    /** For a caller that has the {@link #address} already. */
    ObjectStore open(StoreAddress address) {
        ObjectStore store = from().isPresent() ? Stores.open(address) : cluster.open(address);
        return StoreWithCluster.of(
                store, cluster, from().orElse(null), mixee.root().commandLine().getErr()::println);
    }
}
