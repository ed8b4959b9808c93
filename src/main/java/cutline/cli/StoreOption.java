package cutline.cli;

import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.cli.input.WrongUsage;
import cutline.mongo.Cluster;
import cutline.owner.StoreOwnership;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Mixed into a command, this finds its store: the one named by {@code --from}, or else the cluster's own. */
public final class StoreOption {
    static final String ENDPOINT_HELP = "The store's server, if it is not Amazon S3.";

    @Mixin
    ClusterOption cluster;

    @Option(names = "--from", paramLabel = "s3://BUCKET/PREFIX", description = "This store, not the cluster's own.")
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

    static StoreAddress parse(String url, @Nullable String endpoint) {
        try {
            return StoreAddress.parse(url, endpoint);
        } catch (IllegalArgumentException wrong) {
            throw new WrongUsage(String.valueOf(wrong.getMessage()));
        }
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
        Instant second = asOf == null ? null : asOf.instant();
        if (second != null && second.plusSeconds(1).isAfter(Instant.now())) {
            throw new WrongUsage("--as-of must be a second that has passed, and " + second + " has not");
        }
        return Optional.ofNullable(url)
                .map(given -> parse(given, endpoint).withProfile(profile).withAsOf(second));
    }

    /** With {@code --from} this needs no cluster. */
    public StoreAddress address() {
        return from().orElseGet(() -> {
            if (!cluster.isGiven()) {
                throw new WrongUsage("which store? Give --from s3://BUCKET/PREFIX, or --cluster mongodb://MONGOS:PORT");
            }
            try (Cluster connected = cluster.connect()) {
                return connected.control().requireSettings().store();
            }
        });
    }

    /** For a command that changes the store. Unless {@code --from} names it, it must hold this cluster's history. */
    public ObjectStore openToChange() {
        StoreAddress address = address();
        ObjectStore store = Stores.open(address);
        if (from().isEmpty()) {
            try (Cluster connected = cluster.connect()) {
                new StoreOwnership(connected, address, new Archive(store)).require();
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

    /** Adds to the cluster's events, for the status page too. With {@code --from} there is no cluster to tell. */
    void post(String job, String event) {
        if (from().isEmpty()) {
            try (Cluster connected = cluster.connect()) {
                connected.control().cappedTables().audit(job, User.on(connected), event, null);
            }
        }
    }

    public ObjectStore open() {
        return Stores.open(address());
    }
}
