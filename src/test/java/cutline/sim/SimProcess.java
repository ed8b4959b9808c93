package cutline.sim;

import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.control.Control;
import cutline.control.Silence;
import cutline.job.HeldLease;
import cutline.store.MissingObject;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;

/** One run of one agent or client. Each of its requests is a chance to be slow, be lost, pause it or crash it. */
final class SimProcess implements Clock {
    private static final ScopedValue<HeldLease> HOLD = ScopedValue.newInstance();
    private static final int LATENCY_MS = 30;
    private static final int LONGEST_FAULT_MS = 60_000;
    private static final int CLOCK_ERROR_SECONDS = 300;

    /** A takeover is a few requests long, and is where the races are. */
    private static final int TAKEOVER_RISK = 8;

    final String name;
    final Control control;
    final Archive archive;
    private final World world;
    private final Duration clockError;
    private final boolean fragile;
    private Duration pausedUntil = Duration.ZERO;
    private Duration cutOffUntil = Duration.ZERO;
    private boolean crashed;

    /** Only a {@code fragile} process is paused, crashed or cut off. Any process's requests can go astray. */
    SimProcess(World world, String name, boolean fragile) {
        this.world = world;
        this.name = name;
        this.fragile = fragile;
        this.clockError = Duration.ofSeconds(world.random.nextInt(-CLOCK_ERROR_SECONDS, CLOCK_ERROR_SECONDS));
        this.control = new Control(new RemoteTable(this, world), new Silence());
        this.archive = new Archive(new RemoteStore(this, world));
    }

    /** Marks the requests that {@code work} makes as those of one holder. */
    static void holding(HeldLease heldLease, Runnable work) {
        ScopedValue.where(HOLD, heldLease).run(work);
    }

    static HeldLease heldLease() {
        return HOLD.isBound() ? HOLD.get() : null;
    }

    @Override
    public Instant now() {
        return world.now().plus(clockError);
    }

    @Override
    public Duration uptime() {
        return world.scheduler.now();
    }

    @Override
    public void sleep(Duration duration) {
        world.scheduler.sleep(duration);
        while (uptime().compareTo(pausedUntil) < 0) {
            world.scheduler.sleep(pausedUntil.minus(uptime()));
        }
        if (crashed || world.destroyed) {
            throw new Scheduler.Stop();
        }
    }

    void crash() {
        crashed = true;
    }

    boolean hasCrashed() {
        return crashed;
    }

    /** From the database. The store stays within reach. */
    boolean isCutOff() {
        return uptime().compareTo(cutOffUntil) < 0 || world.cutOff.contains(name);
    }

    /** Sends a request. If it seems to fail, it may have had no effect, had its effect, or be about to. */
    <T> T call(Supplier<T> request, Supplier<RuntimeException> error) {
        return riskyCall(1, request, error);
    }

    /** Like {@link #call}, with faults {@code risk} times as likely. */
    <T> T riskyCall(int risk, Supplier<T> request, Supplier<RuntimeException> error) {
        if (!world.scheduler.isSimulated()) {
            return request.get();
        }
        travel(risk);
        if (world.strikes(world.requestFaults * risk)) {
            switch (world.random.nextInt(3)) {
                case 0 -> deliverUnheard(request);
                case 1 -> deliverLate(request);
                default -> {}
            }
            throw error.get();
        }
        T reply = request.get();
        travel(risk);
        return reply;
    }

    /** Repeats {@code attempt} until no request in it goes astray. */
    <T> T insist(Supplier<T> attempt) {
        while (true) {
            try {
                return attempt.get();
            } catch (RuntimeException e) {
                if (!World.isInjected(e)) {
                    throw e;
                }
                sleep(Duration.ofMillis(200));
            }
        }
    }

    /** Before a step that sends no request, and so takes no time. */
    void mayBeStruck(int risk) {
        strike(risk);
        if (crashed || uptime().compareTo(pausedUntil) < 0) {
            sleep(Duration.ZERO);
        }
    }

    void beforeLink() {
        if (world.slowSeals && fragile && isTakingOver()) {
            pausedUntil = uptime().plus(faultLength());
        }
    }

    private void travel(int risk) {
        strike(risk);
        sleep(Duration.ofMillis(world.random.nextInt(LATENCY_MS)));
    }

    private void strike(int risk) {
        if (fragile && world.strikes(world.processFaults * (isTakingOver() ? TAKEOVER_RISK : risk))) {
            switch (world.random.nextInt(6)) {
                case 0 -> crashed = true;
                case 1 -> cutOffUntil = uptime().plus(faultLength());
                default -> pausedUntil = uptime().plus(faultLength());
            }
        }
    }

    private static boolean isTakingOver() {
        HeldLease heldLease = heldLease();
        return heldLease != null && !heldLease.holder().equals(heldLease.lease().active());
    }

    private void deliverLate(Supplier<?> request) {
        Duration delay = faultLength();
        world.scheduler.spawn(() -> {
            world.scheduler.sleep(delay);
            deliverUnheard(request);
        });
    }

    @SuppressWarnings("ReturnValueIgnored") // Nobody is waiting for the answer any more.
    private static void deliverUnheard(Supplier<?> request) {
        try {
            request.get();
        } catch (MissingObject unheard) {
            // Nor for an error.
        }
    }

    private Duration faultLength() {
        return Duration.ofMillis(world.random.nextInt(LONGEST_FAULT_MS));
    }
}
