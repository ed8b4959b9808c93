package cutline.job;

import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.Fenced;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.control.Control;
import cutline.control.Holder;
import cutline.control.Holdup;
import cutline.control.Lease;
import cutline.control.Progress;
import cutline.control.Row;
import cutline.work.Cause;
import cutline.work.Work;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A claimed lease, in the hands of the job. Any thread may use it. The lease is renewed only while the job reports
 * progress every few seconds, or is {@link #waiting} for something that no peer could do better.
 */
public final class HeldLease {
    private static final Duration WITHOUT_PRIMARY = Duration.ofMinutes(1);
    private static final Duration RETRY_AFTER = Duration.ofMillis(50);

    private final Control control;
    private final Clock clock;
    private final Lease claim;
    private final Duration unheldFor;
    private final AtomicLong bytesRead;
    private final Watchdog watchdog;
    private final AtomicLong tries = new AtomicLong();
    private final AtomicReference<Written> latest;
    private volatile Duration lastRenewal;
    private volatile long bytesDone;
    private volatile long bytesTotal;
    private volatile String note = "";
    private volatile @Nullable Holdup holdup;
    private final AtomicReference<@Nullable Fenced> lost = new AtomicReference<>();

    /** Replies can arrive in any order. Of two writes that succeeded, the later was tried with the higher number. */
    private record Written(long number, Row<Lease> row) {}

    public HeldLease(Control control, Clock clock, Row<Lease> claimed) {
        this(control, clock, claimed, Duration.ZERO);
    }

    public HeldLease(Control control, Clock clock, Row<Lease> claimed, Duration unheldFor) {
        this.unheldFor = unheldFor;
        this.control = control;
        this.clock = clock;
        this.claim = claimed.value();
        this.latest = new AtomicReference<>(new Written(0, claimed));
        this.watchdog = new Watchdog(clock);
        this.lastRenewal = clock.uptime();
        this.bytesRead = new AtomicLong(claim.progress().bytesRead());
        this.bytesDone = claim.progress().bytesDone();
        this.bytesTotal = claim.progress().bytesTotal();
    }

    public Holder holder() {
        return claim.claimed();
    }

    /** How long before this claim the lease was last written. It is zero for the first holder. */
    public Duration unheldFor() {
        return unheldFor;
    }

    public long token() {
        return holder().token();
    }

    /** The lease as this holder last wrote it. */
    public Lease lease() {
        return latest.get().row().value();
    }

    /** Seals and plugs {@code chain}, and only then shows this holder in status. */
    public <S extends Record, E extends Record> ChainWriter<S, E> takeOver(Chain<S, E> chain) {
        ChainWriter<S, E> writer = chain.takeOver(token(), holder().name());
        activate();
        return writer;
    }

    /** Shows this holder in status. Call it once every predecessor is shut out. */
    public void activate() {
        write(Lease::activated);
        Holder before = claim.active();
        post(
                before == null
                        ? "took " + claim.group().name() + " with token " + token()
                        : "took over " + claim.group().name() + " from " + before.host() + " with token " + token());
        progressed();
    }

    /** Says that the job is alive. It makes no call, and throws {@link Fenced} if the lease is known to be lost. */
    public void progressed() {
        Fenced fenced = lost.get();
        if (fenced != null) {
            throw fenced;
        }
        watchdog.progressed();
    }

    /**
     * Says that the job has come nearer to its end for good, so that the attempts that failed before no longer count.
     * More bytes done than ever before say that too.
     */
    public void advanced() {
        if (lease().failed() != null) {
            write(Lease::advanced);
        }
    }

    public void report(long done, long total) {
        bytesDone = done;
        bytesTotal = total;
        Work.report(done, total);
        progressed();
    }

    public void addBytesRead(long bytes) {
        bytesRead.addAndGet(bytes);
        progressed();
    }

    /** What status shows that this group is doing. */
    public void note(String text) {
        note(text, null);
    }

    /** The same, with the member that it waits for. */
    public void note(String text, @Nullable Holdup slowest) {
        note = text;
        holdup = slowest;
    }

    /** Runs a call that may rightly take long, such as an index build. It must end by itself if its server is lost. */
    public <T> T waiting(Supplier<T> call) {
        progressed();
        return watchdog.waiting(call);
    }

    /**
     * Runs one of several tasks that go on side by side. It must itself report progress or be waiting, at least every few
     * minutes, whatever the others do.
     */
    public <T> T watched(Supplier<T> task) {
        return watchdog.watch(task);
    }

    /** Repeats a read while its group elects a primary, for up to a minute. A peer could do no better. */
    public <T> T outlastingElection(Supplier<T> read) {
        Duration began = clock.uptime();
        while (true) {
            try {
                return waiting(read);
            } catch (MongoException e) {
                if (clock.since(began).compareTo(WITHOUT_PRIMARY) > 0) {
                    throw e;
                }
                pause(RETRY_AFTER);
            }
        }
    }

    /** The control tables, with reads that outlast an election. Otherwise one would end every waiting holder's attempt at once. */
    public Control patientControl() {
        return new Control(new PatientTable(control.table(), this), control.cappedTables());
    }

    /** Sleeps without counting as a stall. */
    public void pause(Duration duration) {
        waiting(() -> {
            try (Work.Scope _ = Work.awaiting(Cause.OTHERS)) {
                clock.sleep(duration);
            }
            return duration;
        });
        progressed();
    }

    /** Writes to the lease at majority. It succeeds only if this holder has the highest token at that moment. */
    public void save(Record value) {
        write(lease -> lease.saving(value));
        progressed();
    }

    /** Like {@link #save}, but {@code change} is applied to what the lease holds, so that no thread's change is lost. */
    public <T extends Record> void update(Class<T> type, T initial, UnaryOperator<T> change) {
        write(lease -> lease.saving(change.apply(lease.saved(type).orElse(initial))));
        progressed();
    }

    public <T extends Record> Optional<T> saved(Class<T> type) {
        return lease().saved(type);
    }

    /** Adds a line to the job's events. */
    public void post(String message) {
        control.cappedTables().post(claim.job(), holder().host(), message);
    }

    public long bytesRead() {
        return bytesRead.get();
    }

    /** Also proves that this holder had the highest token at some moment during the call. */
    public void renew() {
        write(UnaryOperator.identity());
    }

    public void finish() {
        write(lease -> lease.in(Lease.State.DONE));
    }

    /** Lets a peer take over at once. */
    public void release(UnaryOperator<Lease> lastChange) {
        write(lease -> lastChange.apply(lease).in(Lease.State.RELEASED));
        control.cappedTables().ring(claim.group(), "released " + claim.job());
    }

    Duration sinceRenewal() {
        return clock.since(lastRenewal);
    }

    Watchdog watchdog() {
        return watchdog;
    }

    /** The database's clock, as of the last write of the lease and the time since. */
    public Instant databaseTime() {
        return latest.get().row().writtenAt().plus(sinceRenewal());
    }

    /** False if it was lost already. */
    boolean lose(Fenced fenced) {
        return lost.compareAndSet(null, fenced);
    }

    void write(UnaryOperator<Lease> change) {
        Progress progress = new Progress(bytesDone, bytesTotal, bytesRead.get(), note, holdup);
        Duration sent = clock.uptime();
        AtomicLong number = new AtomicLong();
        Row<Lease> row = control.leases().change(latest.get().row(), lease -> {
            number.set(tries.incrementAndGet());
            return change.apply(lease.with(progress));
        });
        latest.updateAndGet(known -> known.number() > number.get() ? known : new Written(number.get(), row));
        lastRenewal = sent;
    }
}
