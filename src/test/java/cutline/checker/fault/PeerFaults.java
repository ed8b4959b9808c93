package cutline.checker.fault;

import static com.google.common.util.concurrent.Uninterruptibles.joinUninterruptibly;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.mongodb.MongoException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.checker.Dice;
import cutline.checker.record.History;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Ports;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy.Rule;
import cutline.store.server.StoreCall;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.bson.Document;
import org.bson.conversions.Bson;

/** Fails one member's build once it has told its peers where it is. The builds' store is slow meanwhile, so sharing pays. */
public final class PeerFaults {
    private static final Fault FAR_AWAY = new Fault.Delay(Duration.ofSeconds(1));
    private static final Duration LOOK_EVERY = Duration.ofMillis(50);
    private static final int LATEST_FAULT_MS = 3000;

    public enum Kind {
        /** It comes back with a new key. */
        KILL_PEER,
        FREEZE_PEER,
        /** Calls to it are never answered. */
        CUT_PEERS_PORT
    }

    private final Rig rig;
    private final Node victim;
    private final History history;
    private final MongoCollection<Document> cards;
    private final Bson card;
    private final List<ProcessHandle> frozen = new CopyOnWriteArrayList<>();

    PeerFaults(Rig rig, Node victim, History history) {
        this.rig = rig;
        this.victim = victim;
        this.history = history;
        this.cards = rig.sandbox().cluster().client().getDatabase("admin").getCollection("cutline.documents");
        this.card = Filters.and(Filters.regex("_id", "/peer/"), Filters.eq("value.host", victim.address()));
    }

    void around(Kind kind, Dice dice, Runnable restore) {
        Duration delay = Duration.ofMillis(dice.below(LATEST_FAULT_MS));
        AtomicBoolean hasEnded = new AtomicBoolean();
        try (ServerSocket deaf = new ServerSocket(Ports.take(), 1, InetAddress.ofLiteral(Ports.HOST));
                Rule _ = rig.proxy().inject(PeerFaults::isABuildsRead, FAR_AWAY)) {
            Thread striker = Thread.startVirtualThread(() -> {
                while (!hasEnded.get() && !strike(kind, delay, Ports.HOST + ":" + deaf.getLocalPort())) {
                    sleepUninterruptibly(LOOK_EVERY);
                }
            });
            try {
                restore.run();
            } finally {
                hasEnded.set(true);
                joinUninterruptibly(striker);
                frozen.stream().filter(ProcessHandle::isAlive).forEach(build -> Child.signal(build, "CONT"));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** False if it is too early. */
    private boolean strike(Kind kind, Duration delay, String deafAddress) {
        try {
            if (cards.countDocuments(card) == 0) {
                return false;
            }
            sleepUninterruptibly(delay);
            Optional<ProcessHandle> build = rig.sandbox()
                    .agent(victim)
                    .handle()
                    .children()
                    .filter(PeerFaults::isABuild)
                    .findAny();
            switch (kind) {
                case KILL_PEER -> build.ifPresent(ProcessHandle::destroyForcibly);
                case FREEZE_PEER ->
                    build.ifPresent(process -> {
                        frozen.add(process);
                        Child.signal(process, "STOP");
                    });
                case CUT_PEERS_PORT -> cards.updateMany(card, Updates.set("value.address", deafAddress));
            }
            history.note(kind + (build.isPresent() ? " hit " : " came after the build of ") + victim);
            return true;
        } catch (MongoException _) {
            return false;
        }
    }

    private static boolean isABuildsRead(StoreCall call) {
        return call.rangeBytes() > 0
                && ProcessHandle.of(call.pid()).filter(PeerFaults::isABuild).isPresent();
    }

    private static boolean isABuild(ProcessHandle process) {
        return process.info().commandLine().orElse("").endsWith("BuildMain");
    }
}
