package cutline.compaction;

import com.google.common.collect.Comparators;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.base.Budget;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.compaction.Duties.Duty;
import cutline.control.Goals;
import cutline.control.Lease;
import cutline.control.Row;
import cutline.control.Settings;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.job.ReportingStore;
import cutline.owner.DoneBackups;
import cutline.owner.StoredRetention;
import cutline.retention.KeptLocking;
import cutline.retention.Retention;
import cutline.selfcheck.SelfCheck;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A group's standing duty to keep its part of the store in shape. Layers, bases and retention each have a thread, so that
 * a base that takes hours holds up neither of the others. The self-check runs beside them.
 */
public final class CompactionJob implements Job {
    /** A change of holder costs the pieces that are being written. They are larger where many runs overlap. */
    static final long PIECE_BYTES = 256 << 20;

    /** A piece's reading and the run that it is writing take this much. */
    private static final long HEAP_FOR_A_PIECE = 112 << 20;

    /** Of a base. Each waits for the store half of the time, so the member keeps more than half of the processors. */
    static final int PIECES_AT_ONCE = Math.clamp(
            Budget.ofProcess().processors() * 3 / 4,
            1,
            Math.min(6, Budget.ofProcess().threads(HEAP_FOR_A_PIECE)));

    /** Of an import's slices, in the memory that a base and the log leave. */
    private static final int SLICE_PIECES_AT_ONCE =
            Math.clamp(Budget.ofProcess().memoryBytes() / (5 * HEAP_FOR_A_PIECE), 1, Math.max(1, PIECES_AT_ONCE / 2));

    private final AgentContext context;
    private final Settings initial;
    private final Archive archive;

    public CompactionJob(AgentContext context, Settings settings) {
        this.context = context;
        this.initial = settings;
        this.archive = context.archive(settings.store());
    }

    @Override
    public void run(HeldLease heldLease) {
        new CompactionJob(context.yieldingToRestores(heldLease), initial).work(heldLease);
    }

    private void work(HeldLease heldLease) {
        // A newer release raises the least writer before it claims, so a later claim sees that here.
        archive.ledger().read().requireWritable();
        String group = context.group().id();
        LayersWriter writer = new LayersWriter(heldLease.takeOver(archive.layers(group)), heldLease::progressed);
        Archive reporting = new Archive(new ReportingStore(archive.store(), heldLease));
        LayerMerger merger = new LayerMerger(reporting, group, writer, PIECE_BYTES, SLICE_PIECES_AT_ONCE);
        BuildJudge judge = new BuildJudge(context.control(), Optional.of(archive), context.clock());
        BiFunction<Group, LayersWriter, BaseWriter> newBaseWriter = (whose, layers) -> new BaseWriter(
                reporting,
                whose,
                layers,
                PIECE_BYTES,
                PIECES_AT_ONCE,
                other -> new Archive(new ReportingStore(context.archive(other).store(), heldLease)),
                sums -> judge.judge(whose, sums));
        BaseWriter bases = newBaseWriter.apply(context.group(), writer);
        RemovedShardBases removed = new RemovedShardBases(
                reporting,
                () -> context.control().leases().groupsHolding(Lease.COMPACTION),
                heldLease::progressed,
                newBaseWriter);
        KeptBaseWriter kept =
                new KeptBaseWriter(reporting, context.group(), heldLease::progressed, PIECE_BYTES, PIECES_AT_ONCE);
        Consumer<String> audit = event -> context.control()
                .cappedTables()
                .audit("retention", context.member().host(), event, null);
        Retention retention = new Retention(
                reporting,
                context.group(),
                heldLease::pause,
                audit,
                new DoneBackups(context.control(), initial.store(), reporting)::compareIfInUse);
        SelfCheck check = new SelfCheck(context, initial.store(), heldLease, this::retain);
        SeamJudge seams = new SeamJudge(reporting, context.group(), writer);
        List<Duty> images = List.of(
                new Duty("write a new image", () -> writeBase(bases, heldLease)),
                new Duty("write a removed shard's image", () -> context.group().leads() && removed.step(tiers())),
                new Duty("write a kept backup's image", kept::step),
                new Duty("compare a copy with the log", seams::step));
        List<Runnable> loops = new ArrayList<>(List.of(
                () -> repeat(
                        heldLease,
                        check,
                        List.of(new Duty("merge the log", () -> merger.step(tiers()))),
                        () -> tiers().small()),
                () -> repeat(heldLease, check, images, () -> tiers().small()),
                () -> repeat(
                        heldLease,
                        check,
                        List.of(new Duty("remove old objects", () -> retain(retention, check))),
                        () -> tiers().grace())));
        if (context.group().leads()) {
            KeptLocking locking = new KeptLocking(
                    context.control(), initial.store(), reporting, context.clock(), heldLease::progressed, audit);
            List<Duty> locks = List.of(new Duty("lock the kept backups", () -> lock(locking)));
            loops.add(() -> repeat(heldLease, check, locks, () -> tiers().medium()));
        }
        loops.addAll(check.loops());
        Parallel.forEach(loops.size(), loops, Runnable::run);
    }

    /** A restore needs the processors and the store's link more than a base that can wait. */
    private boolean writeBase(BaseWriter bases, HeldLease heldLease) {
        if (context.controlSnapshot().get().isRestoring() && bases.canRest()) {
            return false;
        }
        boolean wrote = bases.step();
        heldLease.report(
                bases.importProgress().bytesDone(), bases.importProgress().bytesTotal());
        return wrote;
    }

    /** Credentials that may not lock must not end the attempt, and so the merging. */
    private static boolean lock(KeptLocking locking) {
        try {
            locking.lockAll();
            return false;
        } catch (StoreUnavailable refused) {
            throw new Failure(String.valueOf(refused.getMessage()), refused);
        }
    }

    /** A store that refuses deletes must not end the attempt: a successor would wait out a new grace period. */
    private boolean retain(Retention retention, SelfCheck check) {
        try {
            if (context.group().leads()) {
                archive.ledger().unpinEnded(context.control().operations()::hasEnded);
                archive.erasures()
                        .expire(
                                archive.ledger().read().floor(),
                                archive.keptBackups().read());
            }
            Retention.Round round = retention.round(
                    context.group().leads()
                            ? new StoredRetention(context.control(), archive)
                                    .lengthen(settings())
                                    .retain()
                            : retain(),
                    context.group().leads() && Goals.of(context.control()).locksKept());
            if (round == Retention.Round.FINISHED) {
                check.noteGarbageGone();
            }
            return round == Retention.Round.UNFINISHED;
        } catch (StoreUnavailable refused) {
            throw new Failure(String.valueOf(refused.getMessage()), refused);
        }
    }

    /** Takes steps while they find work, and rests in between. Damage that stops one loop must not stop the others. */
    private void repeat(HeldLease heldLease, SelfCheck check, List<Duty> inOrder, Supplier<Duration> rest) {
        Duties duties = new Duties(inOrder, context.clock(), () -> tiers().medium(), (duty, failure) -> {
            heldLease.post("cannot " + duty.task() + ": " + failure.getMessage());
            check.followUp(failure);
        });
        while (true) {
            if (!duties.step(step -> heldLease.waiting(() -> heldLease.watched(step::getAsBoolean)))) {
                rest(heldLease, duties.hasFailed() ? () -> Comparators.min(rest.get(), tiers().medium()) : rest);
            }
        }
    }

    /** In short pauses, so that a new {@code --retain} or the loss of the lease takes effect soon. */
    private void rest(HeldLease heldLease, Supplier<Duration> length) {
        Duration start = context.clock().uptime();
        while (context.clock().since(start).compareTo(length.get()) < 0) {
            heldLease.pause(Duration.ofSeconds(1));
        }
    }

    private Tiers tiers() {
        return Tiers.of(retain());
    }

    private Duration retain() {
        return settings().retain();
    }

    /** Settings for another store say nothing about how long this one's history is kept. */
    private Settings settings() {
        return Optional.ofNullable(context.controlSnapshot().get().settings())
                .map(Row::value)
                .filter(settings -> settings.store().equals(initial.store()))
                .orElse(initial);
    }
}
