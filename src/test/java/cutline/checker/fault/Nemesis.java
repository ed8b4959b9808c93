package cutline.checker.fault;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import cutline.checker.Dice;
import cutline.checker.Loops;
import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.Outage;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy.Rule;
import cutline.store.server.StoreCall;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Keeps breaking the store, the router and one node of each group, all at once. A majority goes only when the operator asks. */
public final class Nemesis implements AutoCloseable {
    private static final int LONGEST_FAULT_S = 16;
    private static final int LONGEST_GROUP_REST_S = 24;
    private static final int LONGEST_STORE_REST_S = 50;

    private static final int LONGEST_ROUTER_REST_S = 120;
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);

    private final Rig rig;
    private final List<NodeFaults.Kind> kinds;
    private final History history;
    private final Dice dice;
    private final Map<ReplicaSet, NodeFaults> groups = new LinkedHashMap<>();
    private final ReadWriteLock turn = new ReentrantReadWriteLock(true);
    private final Loops loops = new Loops();

    public Nemesis(Rig rig, List<NodeFaults.Kind> kinds, History history, Dice dice) {
        this.kinds = kinds;
        this.rig = rig;
        this.history = history;
        this.dice = dice;
        rig.sandbox().cluster().groups().forEach(group -> groups.put(group, new NodeFaults(rig, group, history)));
    }

    public void start() {
        groups.forEach((group, faults) -> lane(LONGEST_GROUP_REST_S, own -> breakNode(group, faults, own)));
        lane(LONGEST_STORE_REST_S, this::breakStore);
        lane(LONGEST_ROUTER_REST_S, this::breakRouter);
    }

    /** Kills two members of one group for as long as {@code meanwhile} runs. It is told the group's name. */
    public void withoutMajority(Dice own, Consumer<String> meanwhile) {
        holding(turn.writeLock(), () -> {
            ReplicaSet group = own.pick(List.copyOf(groups.keySet()));
            Instant from = Instant.now();
            List<Node> killed = own.shuffled(group.members()).stream().skip(1).toList();
            killed.forEach(Node::kill);
            meanwhile.accept(group.name());
            killed.forEach(member -> member.process().start());
            groups.values().forEach(NodeFaults::heal);
            history.add(new Outage("KILL_MAJORITY", group.name(), from, Instant.now(), true));
        });
    }

    /** Runs {@code first}, then kills every agent, every member and the store, and starts them again. */
    public void blackOutAfter(Runnable first) {
        holding(turn.writeLock(), () -> {
            first.run();
            Instant from = Instant.now();
            rig.sandbox().store().process().kill();
            rig.sandbox().agents().forEach(Child::kill);
            List<Node> members = rig.sandbox().cluster().members();
            members.forEach(Node::kill);
            members.forEach(member -> member.process().start());
            rig.sandbox().store().start();
            rig.sandbox().agents().forEach(Child::start);
            groups.values().forEach(NodeFaults::heal);
            history.add(new Outage("KILL_EVERYTHING", "all", from, Instant.now(), true));
        });
    }

    /**
     * While {@code meanwhile} runs, the first process to write a key that contains {@code part} is cut off from the store
     * for a time, just before that write or just after it.
     */
    public void cutOffWriterOf(String part, Dice own, Runnable meanwhile) {
        boolean before = own.oneIn(2);
        Duration span = own.seconds(1, LONGEST_FAULT_S);
        CompletableFuture<StoreCall> first = new CompletableFuture<>();
        Predicate<StoreCall> held = call -> {
            if (call.isPut() && call.target().contains(part) && first.complete(call)) {
                return before;
            }
            return first.isDone() && first.join().pid() == call.pid();
        };
        Rule cut = rig.proxy().inject(held, Fault.HOLD);
        CompletableFuture<Void> mended = first.thenAcceptAsync(
                call -> {
                    sleepUninterruptibly(span);
                    cut.close();
                    history.add(
                            new Outage("CUT_AGENT_AT_A_WRITE", call.target(), call.arrived(), Instant.now(), false));
                },
                Thread::startVirtualThread);
        try (cut) {
            meanwhile.run();
            if (first.isDone()) {
                mended.join();
            }
        }
    }

    /** While {@code meanwhile} runs, a fault meets every group at once when {@code due} first holds. */
    public void breakHoldersWhen(BooleanSupplier due, Dice own, Runnable meanwhile) {
        resting(() -> {
            CompletableFuture<Void> work = CompletableFuture.runAsync(meanwhile, Thread::startVirtualThread);
            while (!work.isDone() && !due.getAsBoolean()) {
                sleepUninterruptibly(BETWEEN_LOOKS);
            }
            List<CompletableFuture<Void>> faults = new ArrayList<>();
            groups.forEach((group, each) -> {
                Dice its = own.split();
                faults.add(CompletableFuture.runAsync(() -> breakNode(group, each, its), Thread::startVirtualThread));
            });
            faults.forEach(CompletableFuture::join);
            work.join();
        });
    }

    /** Waits for the faults under way to end, and starts none while {@code action} runs. */
    public void resting(Runnable action) {
        holding(turn.writeLock(), action);
    }

    /** Runs a fault of the caller's with no other beside it, and returns once everything is well again. */
    public void alone(String kind, boolean takesMajority, Runnable fault) {
        resting(() -> {
            history.note("injecting " + kind);
            Instant from = Instant.now();
            fault.run();
            groups.values().forEach(NodeFaults::heal);
            history.add(new Outage(kind, "all", from, Instant.now(), takesMajority));
        });
    }

    NodeFaults faultsOf(ReplicaSet group) {
        return Objects.requireNonNull(groups.get(group));
    }

    /** Returns once everything is well. */
    @Override
    public void close() {
        loops.close();
        groups.values().forEach(NodeFaults::heal);
    }

    private void lane(int longestRestSeconds, Consumer<Dice> fault) {
        Dice own = dice.split();
        loops.repeat(() -> own.seconds(1, longestRestSeconds), () -> holding(turn.readLock(), () -> fault.accept(own)));
    }

    private void breakNode(ReplicaSet group, NodeFaults faults, Dice own) {
        NodeFaults.Kind kind = own.pick(kinds);
        Node anyone = own.pick(group.members());
        Node chosen = switch (own.below(4)) {
            case 0 -> anyone;
            case 1 -> group.primary();
            default -> holder(group).orElse(anyone);
        };
        Instant from = Instant.now();
        Node hit = faults.inject(kind, chosen, own.seconds(1, LONGEST_FAULT_S), own.split());
        history.add(new Outage(kind.name(), hit.name(), from, Instant.now(), false));
    }

    private void breakStore(Dice own) {
        StoreFaults.Kind kind = own.pick(new StoreFaults(rig).possible());
        Instant from = Instant.now();
        new StoreFaults(rig).inject(kind, own.seconds(1, LONGEST_FAULT_S), new Random(own.below(Integer.MAX_VALUE)));
        history.add(new Outage(kind.name(), "store", from, Instant.now(), false));
        sleepUninterruptibly(Duration.ofSeconds(1));
    }

    private void breakRouter(Dice own) {
        Node router = rig.sandbox().cluster().routers().getFirst();
        boolean kills = own.oneIn(2);
        Duration span = own.seconds(1, LONGEST_FAULT_S);
        Instant from = Instant.now();
        history.note((kills ? "killing" : "pausing") + " the router for " + span);
        if (kills) {
            NodeFaults.during(span, router::kill, router::start);
        } else {
            NodeFaults.during(span, router::pause, router::resume);
        }
        history.add(new Outage(kills ? "KILL_ROUTER" : "PAUSE_ROUTER", router.name(), from, Instant.now(), false));
    }

    /** The operation's holder, or the log's if there is none. */
    private Optional<Node> holder(ReplicaSet group) {
        return history.answers("status").reversed().stream()
                .limit(1)
                .flatMap(status -> Stream.concat(
                        status.part("operation").stream()
                                .flatMap(operation -> Command.rows(operation, "groups").stream()),
                        status.rows("groups").stream()
                                .filter(row -> row.isDocument("log"))
                                .map(row -> row.getDocument("log"))))
                .flatMap(row -> group.members().stream()
                        .filter(member -> member.address().equals(Command.text(row, "holder"))))
                .findFirst();
    }

    private static void holding(Lock lock, Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }
}
