package cutline.rebuild.config;

import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.local.MongodProgram;
import cutline.mongo.Connector;
import cutline.mongo.Release;
import cutline.rebuild.Anchor;
import cutline.store.FreshView;
import cutline.store.StoreAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.BsonInt64;

/** A config group that has been shown to be lost, with its routing brought up to date. Making one changes nothing. */
public final class ConfigPlan {
    /** A shard reads from the config group every 30 s at the least, and by then has finished what it can do without it. */
    private static final Duration SILENCE = Duration.ofSeconds(35);

    static final String CLUSTER_PARAMETERS = "clusterParameters";

    private final Archive archive;
    private final LostConfig lost;
    private final Survivors shards;
    private final Clock clock;
    private final ClusterTime lastSign;
    private final Anchor anchor;
    private final List<String> hosts;
    private final RoutingMend.Mended routing;
    private final boolean hasSigningKeys;

    private ConfigPlan(Archive archive, LostConfig lost, Survivors shards, Clock clock) {
        this.archive = archive;
        this.lost = lost;
        this.shards = shards;
        this.clock = clock;
        this.lastSign = shards.lastSign();
        Anchor next = Anchor.after(lost.last(), shards.now());
        // A group that was rebuilt, and lost again before it was logged, has used a term of this kind.
        this.anchor = new Anchor(next.time(), next.term() + next.time().seconds() - time().seconds());
        this.hosts = shards.configHosts();
        List<Witness> witnesses = shards.fromEach(shard -> shard.witness(time()));
        this.routing = new RoutingMend(lost.routing(), witnesses, time(), anchor.time()).run();

        List<BsonInt64> stored =
                lost.signingKeys().stream().map(key -> key.getInt64("_id")).toList();
        this.hasSigningKeys = !(shards.demandLogins() && stored.isEmpty())
                && shards.fromEach(LiveShard::signingKey).stream()
                        .flatMap(Optional::stream)
                        .allMatch(stored::contains);
    }

    /**
     * @param connector has a login that every shard takes by itself
     * @throws Refused if the group is not lost, or if what it did after its log's end cannot be made right
     */
    public static ConfigPlan make(Archive archive, Connector connector, Clock clock, Consumer<String> progress) {
        LostConfig lost = FreshView.retrying(() -> LostConfig.in(archive));
        Survivors shards = new Survivors(connector, lost);
        ClusterTime began = shards.now();
        shards.requireNoMemberAnswers();

        Duration quiet = Duration.ofSeconds(
                Math.max(0, began.seconds() - shards.lastSign().seconds()));
        if (quiet.compareTo(SILENCE) < 0) {
            progress.accept("Waiting " + Units.span(SILENCE.minus(quiet)) + " for any sign of the config group.");
            clock.sleep(SILENCE.minus(quiet));
        }
        requireSilentSince(began, archive, lost, shards);
        shards.requireSameCluster();
        return new ConfigPlan(archive, lost, shards, clock);
    }

    /** Returns the data folder, which appears in {@code dir} only once it is whole. */
    public Path build(Path dir, MongodProgram program, StoreAddress store) {
        List<BsonDocument> parameters = shards.any().table(CLUSTER_PARAMETERS);
        ConfigSeed seed = new ConfigSeed(lost, routing.tables(), anchor, hosts, store);
        return seed.build(
                dir, program, parameters, clock, () -> requireSilentSince(anchor.time(), archive, lost, shards));
    }

    public void requireFit(MongodProgram program) {
        Release own = Release.of(shards.any().primary().server());
        if (program.release().major() != own.major() || program.release().minor() != own.minor()) {
            throw new Refused("the shards run MongoDB " + own + ", and " + program.command() + " is "
                    + program.release() + "; give --mongod the program that they run");
        }
    }

    /** Of the last entry in its stored log. */
    public ClusterTime time() {
        return lost.last().time();
    }

    public String setName() {
        return lost.group().name();
    }

    public List<String> hosts() {
        return hosts;
    }

    /** How long it served after {@link #time}, as far as the shards have seen. */
    public Duration lostSeconds() {
        return Duration.ofSeconds(lastSign.seconds() - time().seconds() + 1);
    }

    /** A sentence for each thing that is taken from the shards. */
    public List<String> changes() {
        return routing.changes();
    }

    /** False if the cluster has logins, and the store lacks the keys that its routers and shards sign with. */
    public boolean hasSigningKeys() {
        return hasSigningKeys;
    }

    public boolean hasSettings() {
        return lost.settings() != null;
    }

    private static void requireSilentSince(ClusterTime time, Archive archive, LostConfig lost, Survivors shards) {
        shards.requireNoMemberAnswers();
        if (lost.hasMovedOnIn(archive) || shards.lastSign().isAfter(time)) {
            throw new Refused("the config group is alive: its log or the shards show that it still serves, although"
                    + " this host does not reach it");
        }
    }
}
