package cutline.sim;

import cutline.archive.Archive;
import cutline.archive.Erasure;
import cutline.archive.Withdrawal;
import cutline.backup.BackupRequest;
import cutline.backup.Backups;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.compaction.ModelGroup;
import cutline.control.BackupRules;
import cutline.control.ClusterErasures;
import cutline.control.Control;
import cutline.control.EarlierStores;
import cutline.control.Goals;
import cutline.control.MoveLock;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.StoreApproval;
import cutline.copy.StoreCopy;
import cutline.copy.Unwarned;
import cutline.owner.Decisions;
import cutline.owner.StoreIds;
import cutline.owner.StoreMove;
import cutline.owner.StoreRecords;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * One seeded run in which two operators move the cluster between a store and its copies, and exclude names, while others erase,
 * withdraw and start operations. No operation may have its store changed under it, every store that was left must be known,
 * and the last store must get every decision that was confirmed.
 */
public final class MoveSimulation {
    private static final StoreAddress FIRST = new StoreAddress("bucket", "", "http://127.0.0.1:1");
    private static final StoreAddress FIRST_AGAIN = new StoreAddress("bucket", "", "http://127.0.0.1:2");
    private static final StoreAddress NAMESAKE = new StoreAddress("bucket", "", "http://127.0.0.1:3");
    private static final StoreAddress ELSEWHERE = new StoreAddress("other", "", "http://127.0.0.1:1");
    private static final List<StoreAddress> ADDRESSES = List.of(FIRST, FIRST_AGAIN, NAMESAKE, ELSEWHERE);
    private static final int TURNS = 4;

    /** Longer than a pause, a late request and a lapsed lock together. */
    private static final Duration SETTLING = Duration.ofMinutes(3);

    private final World world;
    private final Map<StoreAddress, ObjectStore> stores;
    private final List<Erasure> erased = new ArrayList<>();
    private final List<Withdrawal> withdrawn = new ArrayList<>();
    private final List<String> excluded = new ArrayList<>();
    private final Set<ObjectStore> used = new HashSet<>();
    private int busy;
    private int count;

    /** Throws {@link AssertionError} if the seed breaks a promise. */
    public static final class Seeds implements LongConsumer {
        @Override
        public void accept(long seed) {
            MoveSimulation simulation = new MoveSimulation(seed);
            simulation.world.run(simulation::run);
        }
    }

    private MoveSimulation(long seed) {
        this.world = new World(seed);
        world.context = "production";
        ModelGroup group = new ModelGroup(world.archive, ModelGroup.PLAIN, new Random(seed), 2);
        group.done("first", group.copy("first", 1));
        this.stores = Map.of(FIRST, world.store, FIRST_AGAIN, world.store, NAMESAKE, copy(), ELSEWHERE, copy());
    }

    private ObjectStore copy() {
        MemoryStore copy = new MemoryStore();
        new StoreCopy(world.archive, new Archive(copy), new Unwarned()).run();
        return copy;
    }

    /** It begins after the stored log ends. The store has no id at first, as one of an earlier release. */
    private void run() {
        world.sleep(Duration.between(
                world.now(), Instant.ofEpochSecond(ModelGroup.START).plus(SETTLING)));
        world.control.settings().put(Rows.ONLY, new Settings(FIRST, null, Housekeeping.RETAIN, true, null));
        world.requestFaults = world.random.nextDouble(0.004);
        world.processFaults = world.random.nextDouble(0.006);
        used.add(world.store);
        world.scheduler.spawn(this::beAgent);
        repeat(this::init);
        repeat(this::init);
        repeat(this::operate);
        repeat(this::forget);
        repeat(this::withdraw);
        while (busy > 0) {
            world.sleep(Duration.ofSeconds(5));
        }
        world.requestFaults = 0;
        world.sleep(SETTLING);

        Archive last = new Archive(inUse());
        require(last.erasures().from(ClusterTime.MIN).containsAll(erased), "an erasure is lost");
        require(last.withdrawals().read().containsAll(withdrawn), "a withdrawal is lost");
        require(last.exclusions().read().names().containsAll(excluded), "an exclusion is lost");
        new EarlierStores(world.control).left().stream().map(stores::get).forEach(used::remove);
        require(Set.of(inUse()).containsAll(used), "a store that was left is not known");
    }

    /** Each turn is a process of its own, which may be paused or killed. */
    private void repeat(Consumer<SimProcess> command) {
        busy++;
        world.scheduler.spawn(() -> {
            for (int turn = 0; turn < TURNS; turn++) {
                world.sleep(world.upToSeconds(20));
                SimProcess process = new SimProcess(world, "command" + count++, true);
                try {
                    command.accept(process);
                } catch (Scheduler.Stop killed) {
                    // If it is the run that has ended, the next sleep stops this thread.
                } catch (RuntimeException e) {
                    if (!(e instanceof Refused) && !World.isInjected(e)) {
                        throw e;
                    }
                }
            }
            busy--;
        });
    }

    private void init(SimProcess process) {
        Control control = process.control;
        Optional<StoreAddress> named = Optional.of(ADDRESSES.get(world.random.nextInt(ADDRESSES.size())))
                .filter(_ -> world.strikes(0.7));
        List<String> more = world.strikes(0.5) ? List.of("shop." + process.name) : List.of();
        try (MoveLock lock = new MoveLock(control)) {
            StoreMove.Tables tables = new StoreMove.Tables(
                    control, erasuresOf(process), new StoreApproval(control.table(), () -> false), lock);
            while (!trySave(process, tables, named, more)) {
                // The settings have changed.
            }
        }
        excluded.addAll(more);
    }

    private boolean trySave(
            SimProcess process, StoreMove.Tables tables, Optional<StoreAddress> named, List<String> more) {
        Row<Settings> current = process.control.settings().get(Rows.ONLY).orElseThrow();
        StoreAddress to = named.orElse(current.value().store());
        Archive archive = open(process, to);
        StoreMove move = new StoreMove(tables, Optional.of(current), to, archive, ModelGroup.PLAIN);
        BackupRules latest = move.latestRules(archive.keptBackups().read());
        List<String> names = Stream.concat(latest.excluded().stream(), more.stream())
                .distinct()
                .sorted()
                .toList();
        StoreMove.Wanted wanted = new StoreMove.Wanted(
                new Settings(to, null, Housekeeping.RETAIN, true, null),
                latest.storing(latest.keep(), names),
                !more.isEmpty(),
                Goals.NONE,
                kept -> kept,
                process.now());
        boolean isSaved = move.commit(wanted, () -> {}, named.isPresent()).isPresent();
        if (isSaved) {
            used.add(stores.get(to));
        }
        return isSaved;
    }

    private void operate(SimProcess process) {
        String id = Operation.id(world.now(), process.name);
        world.control.operations().start(Backups.operation(id, "client", world.now(), new BackupRequest(false, 0)));
        ObjectStore atStart = inUse();
        world.sleep(world.upToSeconds(10));
        require(inUse().equals(atStart), "the store changed under an operation");
        world.control.operations().release(id);
    }

    private void forget(SimProcess process) {
        Erasure erasure = new Erasure(
                List.of("shop.customers"),
                List.of(),
                List.of(Fields.of("_id", process.name)),
                ClusterTime.MIN,
                someTime(),
                Instant.EPOCH);
        own(process).erasures().add(erasure);
        BooleanSupplier isCopied = erasuresOf(process).request(erasure);
        process.sleep(Duration.ofSeconds(15));
        if (isCopied.getAsBoolean()) {
            erased.add(erasure);
        }
    }

    private void withdraw(SimProcess process) {
        ClusterTime after = someTime();
        Withdrawal withdrawal = new Withdrawal(after, after.next(), null, process.name, Instant.EPOCH, null);
        Archive archive = own(process);
        archive.withdrawals().withdraw(withdrawal);
        new StoreRecords(process.control, archive).reconcile();
        withdrawn.add(withdrawal);
    }

    private void beAgent() {
        SimProcess process = new SimProcess(world, "agent", false);
        while (true) {
            process.sleep(world.upToSeconds(20));
            process.insist(() -> {
                StoreAddress address = process.control.requireSettings().store();
                Archive archive = open(process, address);
                new StoreIds(process.control).note(address, archive.store());
                erasuresOf(process).answerRequests(archive);
                new Decisions(process.control, erasuresOf(process))
                        .join(archive, List.of(ModelGroup.PLAIN), process.now());
                return address;
            });
        }
    }

    private ClusterTime someTime() {
        return ClusterTime.of(ModelGroup.START + count++, 0);
    }

    private ObjectStore inUse() {
        return stores.get(world.control.requireSettings().store());
    }

    private Archive own(SimProcess process) {
        return open(process, process.control.requireSettings().store());
    }

    private Archive open(SimProcess process, StoreAddress address) {
        return new Archive(new RemoteStore(process, world, stores.get(address)));
    }

    private static ClusterErasures erasuresOf(SimProcess process) {
        return new ClusterErasures(process.control.table(), process.control);
    }

    private void require(boolean holds, String otherwise) {
        Violation.unless(holds, this, "%s", otherwise);
    }
}
