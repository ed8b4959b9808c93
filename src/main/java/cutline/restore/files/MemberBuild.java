package cutline.restore.files;

import com.google.common.base.Suppliers;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.control.Lease;
import cutline.control.Rows;
import cutline.job.Hold;
import cutline.job.Patience;
import cutline.job.Site;
import cutline.mongo.MemberStatus;
import cutline.mongo.Server;
import cutline.restore.steps.Notebook;
import cutline.restore.steps.State;
import cutline.restore.target.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member's part of a restore by files. It goes by the member's {@link Tripwire}, so an old disk is built again. */
public final class MemberBuild {
    private static final Logger LOG = LoggerFactory.getLogger(MemberBuild.class);
    private static final Duration WAIT_FOR_PEERS = Duration.ofSeconds(5);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
    private static final Duration STEP_UP_EVERY = Duration.ofMillis(100);

    private final Site site;
    private final MemberService service;
    private final Hold hold;
    private final String restore;
    private final Tripwire tripwire;
    private final Supplier<Boolean> decided = Suppliers.memoizeWithExpiration(this::isDecided, LOOK_EVERY);

    public MemberBuild(Site site, MemberService service, Hold hold, String restore) {
        this.site = site;
        this.service = service;
        this.hold = hold;
        this.restore = restore;
        this.tripwire = new Tripwire(restore);
    }

    /** Leaves {@code failure} for the group's holder. */
    public static void fail(Hold hold, Failure failure) {
        hold.save(new MemberReport(false, String.valueOf(failure.getMessage())));
    }

    /** Returns once the restore is decided. {@code fill} puts the group's share into a server. */
    public void run(BiConsumer<Endpoint, Notebook> fill) {
        // Before any member leaves, so that one which cannot does not cost the shard its service.
        Installation.of(member());
        for (Patience patience = new Patience(hold, site.clock()); !decided.get(); patience.pause("")) {
            Optional<Tripwire.Mark> mark = hold.waiting(() -> tripwire.on(member()));
            if (mark.isEmpty()) {
                continue;
            }
            report(mark.get().built() ? MemberReport.BUILT : MemberReport.READY);
            if (!mark.get().built()) {
                hold.waiting(() -> build(fill));
                patience = new Patience(hold, site.clock());
            }
        }
    }

    private boolean build(BiConsumer<Endpoint, Notebook> fill) {
        MemberStatus before = site.member().status();
        Installation mongod = Installation.of(member());
        if (!awaitPeers(before.peers())) {
            return false;
        }
        // Otherwise it spends 15 s letting its clients move to members that are leaving too.
        ask(Fields.of("setParameter", 1, "shutdownTimeoutMillisForSignaledShutdown", 0));
        hold.post("takes " + before.host() + " out of " + site.group().name() + " to build its files");
        try {
            service.asStandalone(mongod, server -> fillUnlessDecided(server, fill));
        } catch (Decided stopped) {
            LOG.debug("the restore ended during the build", stopped);
        }
        hold.post("has put " + before.host() + " back");
        awaitPrimary(before.isPrimary());
        return true;
    }

    private void fillUnlessDecided(Server server, BiConsumer<Endpoint, Notebook> fill) {
        Endpoint standalone = Endpoint.standalone(server, this::pulse);
        // A standalone has only the last checkpoint, and a member that did not stop cleanly may have had an early one.
        if (tripwire.on(server).isPresent()) {
            fill.accept(standalone, tripwire.notebook(standalone, hold));
            tripwire.markBuilt(standalone);
        }
    }

    /** Members leave together: one that is left without a majority cannot start until the others are back. */
    private boolean awaitPeers(List<String> peers) {
        Duration start = site.clock().uptime();
        for (Patience patience = new Patience(hold, site.clock()); !decided.get(); patience.pause("")) {
            Map<String, Lease> reported = MemberReport.leases(site, restore, peers);
            if (MemberReport.firstFailure(reported).isEmpty()
                    && (reported.size() == peers.size()
                            || site.clock().since(start).compareTo(WAIT_FOR_PEERS) > 0)) {
                return true;
            }
        }
        return false;
    }

    /** The old primary calls an election, which saves the election timeout and keeps primaries where they were. */
    private void awaitPrimary(boolean wasPrimary) {
        while (true) {
            try {
                if (member().run(Server.ADMIN, Server.command("hello")).containsKey("primary")) {
                    return;
                }
                if (wasPrimary) {
                    ask(Server.command("replSetStepUp"));
                }
            } catch (MongoException e) {
                LOG.debug("the member is not back yet", e);
            }
            hold.pause(STEP_UP_EVERY);
        }
    }

    /** For what only saves time, and may not be allowed. */
    private void ask(BsonDocument command) {
        try {
            member().run(Server.ADMIN, command);
        } catch (MongoCommandException e) {
            LOG.debug("{} was refused", command.getFirstKey(), e);
        }
    }

    private void report(MemberReport report) {
        if (!hold.saved(MemberReport.class).equals(Optional.of(report))) {
            hold.save(report);
        }
    }

    /** A restore that has failed keeps its lock until staging is dropped, which needs the members back. */
    private void pulse() {
        hold.progressed();
        if (decided.get()) {
            throw new Decided();
        }
    }

    private boolean isDecided() {
        try {
            return State.rows(site.control())
                    .value(Rows.ONLY)
                    .filter(state ->
                            state.operation().equals(restore) && state.phase().isDecided())
                    .isPresent();
        } catch (MongoException e) {
            return false; // The build goes on while the config group is away.
        }
    }

    private Server member() {
        return site.member().server();
    }

    private static final class Decided extends CancellationException {}
}
