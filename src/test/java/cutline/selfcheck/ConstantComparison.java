package cutline.selfcheck;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.SystemClock;
import cutline.job.AgentContext;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Connector;
import cutline.mongo.Member;
import cutline.store.MissingObject;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Runs the agents' comparisons with hardly a rest, restores included, so that a short test sees many rounds of them. */
public final class ConstantComparison implements AutoCloseable {
    private static final Clock CLOCK = new SystemClock();

    private final Archive archive;
    private final Connector connector;
    private final List<CompletableFuture<Void>> loops = new ArrayList<>();
    private final List<String> alarms = new CopyOnWriteArrayList<>();
    private final Multiset<String> rounds = ConcurrentHashMultiset.create();
    private volatile boolean running = true;

    public ConstantComparison(Sandbox sandbox, List<Node> members) {
        archive = new Archive(Stores.open(
                StoreAddress.parse(sandbox.store().url(), sandbox.store().endpoint())));
        connector = new Connector(new ConnectionString(members.getFirst().uri()));
        for (Node node : members) {
            Member member = new Member(connector, node.address(), node.address());
            AgentContext context =
                    new AgentContext(member, member.locate().orElseThrow(), _ -> archive, () -> null, CLOCK);
            loops.add(CompletableFuture.runAsync(() -> loop(context), Thread.ofPlatform()::start));
        }
    }

    /** Stops, and returns what it or the agents have found. */
    public List<String> alarms() {
        running = false;
        loops.forEach(CompletableFuture::join);
        System.out.println("comparisons: " + rounds);
        archive.withdrawals().read().forEach(withdrawal -> alarms.add(withdrawal.reason()));
        return alarms;
    }

    public int finishedRounds() {
        return rounds.count("finished");
    }

    @Override
    public void close() {
        running = false;
        loops.forEach(loop -> loop.exceptionally(_ -> null).join());
        connector.close();
        archive.store().close();
    }

    private void awaitLog() {
        if (!running) {
            throw new CancellationException();
        }
        CLOCK.sleep(Duration.ofMillis(500));
    }

    private void loop(AgentContext context) {
        while (running) {
            try {
                Moment.newest(archive, context.group()).ifPresent(moment -> {
                    ClusterTime after = ClusterTime.of(moment.time().seconds() - 5, 0);
                    new ClusterCheck(context, moment, List.of()).run(after, alarms::add);
                    new CatalogCheck(archive, moment.view(), moment.base(), CLOCK, this::awaitLog)
                            .run(context, moment.time())
                            .forEach(alarms::add);
                    rounds.add("finished");
                });
            } catch (MongoException | MissingObject | CatalogCheck.LogBroke e) {
                rounds.add(e.getClass().getSimpleName());
            }
            CLOCK.sleep(Duration.ofSeconds(1));
        }
    }
}
