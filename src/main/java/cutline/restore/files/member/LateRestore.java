package cutline.restore.files.member;

import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.LateMember;
import cutline.control.LateMember.Step;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuiltFiles;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.FilesRows;
import cutline.restore.files.LateBuild;
import cutline.restore.files.member.MemberDisk.Freshness;
import cutline.restore.files.member.MemberServer.Condition;
import cutline.restore.files.member.MemberServer.TripwireDocument;
import cutline.store.StoreAddress;
import cutline.work.Work;
import cutline.work.WorkKind;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a {@link LateMember} does once its restore has ended. It takes a checkpoint when its member reaches the tripwire,
 * builds whether or not the member is up, compares the digest, reads the files again and keeps the plan. {@link
 * MissedRestores} then swaps them in, or has the member synced afresh if any of that failed.
 */
final class LateRestore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LateRestore.class);
    private static final Duration REPORT_EVERY = Duration.ofSeconds(5);

    private final LateMember late;
    private final Control control;
    private final FilesRows rows;
    private final MemberServer server;
    private final MemberDisk disk;
    private final MissedRestores missed;
    private final MemberBuild build;
    private final SecondReading reading;
    private final TripwireCheckpoint checkpoint;
    private final MemberMending mending;
    private final Clock clock;
    private final Set<StoreAddress> failedStores = new HashSet<>();
    private @Nullable BuildRequest request;
    private @Nullable StoreAddress store;
    private Duration nextReport = Duration.ZERO;
    private Duration nextLookAtOplog = Duration.ZERO;
    private Step reported = Step.BUILDING;
    private boolean fellOff;
    private volatile String buildNote = "";

    LateRestore(
            LateMember late,
            MemberLoop.Context context,
            MemberBuild build,
            MemberRestart restart,
            MissedRestores missed,
            Clock clock) {
        this.late = late;
        this.control = context.control();
        this.rows = new FilesRows(control, late.operation(), context.group());
        this.server = context.server();
        this.disk = context.disk();
        this.missed = missed;
        this.build = build;
        this.reading = new SecondReading(late.operation(), disk, clock);
        this.checkpoint = new TripwireCheckpoint(disk, clock);
        this.mending = new MemberMending(context, restart, this::whyTooLate, () -> fellOff = false, clock);
        this.clock = clock;
    }

    String operation() {
        return late.operation();
    }

    Optional<String> trouble() {
        return mending.trouble()
                .or(() -> Optional.of(buildNote)
                        .filter(note -> !note.isEmpty())
                        .map(note -> "its member is late, and " + note));
    }

    /** @param missedAnother whether a later restore has gone on without the member too, whose arm may stop it before it answers */
    void step(Optional<Condition> member, boolean missedAnother) {
        if (missedAnother && disk.plan(operation()).isPresent() && !disk.hasBuilt(operation())) {
            end("has taken its files");
            return;
        }
        Optional<String> outcome =
                server.obstacle().map(why -> "cannot take its files: " + why).or(() -> member.flatMap(this::observe));
        if (outcome.isPresent()) {
            end(outcome.get());
            return;
        }
        mending.advance(member);
        boolean prepared;
        try {
            prepared = prepareFiles();
        } catch (Failure failure) {
            disk.discard(operation());
            end("needs an initial sync: " + failure.getMessage());
            return;
        }
        buildNote = build.note();
        Work.enter(build.isRunning() ? WorkKind.BUILDING : prepared ? WorkKind.RESTARTING : WorkKind.CATCHING_UP);
        report(prepared ? Step.BUILT : Step.BUILDING);
        if (prepared && checkpoint.isSettled()) {
            missed.takeLate(operation(), member);
        }
    }

    @Override
    public void close() {
        build.close();
        reading.close();
    }

    /** The result says why the member is no longer late. */
    private Optional<String> observe(Condition member) {
        if (member.syncing()) {
            return Optional.of("is being synced afresh");
        }
        boolean hasFiles =
                member.servesAt(late.tripwireAt()) && server.tripwire(operation()) != TripwireDocument.WITH_BALLAST;
        if (!hasFiles) {
            // From MongoDB 8.0 on it could win an election by what it has fetched, and would then take no write.
            if (member.serving() && clock.uptime().compareTo(nextReport) >= 0) {
                server.freeze();
            }
            checkpoint.advance(member, late.tripwireAt());
        }
        if ((hasFiles || !member.serving()) && clock.uptime().compareTo(nextLookAtOplog) >= 0) {
            nextLookAtOplog = clock.uptime().plus(REPORT_EVERY);
            boolean beyondOplog = member.applied().isAfter(ClusterTime.MIN)
                    && server.oplog().oldest().isAfter(member.applied());
            // Such a member serves until it has looked for a source, and another member's oplog may be longer.
            fellOff = beyondOplog && !member.serving();
            if (hasFiles && !beyondOplog) {
                return Optional.of("follows its group again");
            }
        }
        return Optional.of("had fallen off the oplog before the restore, and needs an initial sync")
                .filter(_ -> fellOff && late.tripwireAt().isAfter(member.applied()));
    }

    private Optional<String> whyTooLate() {
        return Optional.of("its member fell off the oplog while it waited for the files of restore " + operation())
                .filter(_ -> fellOff && disk.plan(operation()).isPresent());
    }

    /** True once the member has its files, or has taken them. */
    private boolean prepareFiles() {
        if (!build.isRunning() && disk.plan(operation()).isPresent()) {
            return true;
        }
        if (request == null) {
            request = rows.buildRequest().value().orElseThrow(LateRestore::rowsAreGone);
        }
        if ((build.isRunning() || !disk.hasBuilt(operation())) && !advanceBuild(request)) {
            return false;
        }
        SecondReading.Result result = reading.advance(Freshness.CHECKED, false);
        if (result instanceof SecondReading.Damaged(String how, boolean again) && again) {
            throw new Failure(how);
        }
        if (!(result instanceof SecondReading.Intact)) {
            return false;
        }
        FileSwapPlan plan = rows.swapPlan().value().orElseThrow(LateRestore::rowsAreGone);
        if (!disk.built(operation()).map(BuiltFiles::digest).equals(Optional.of(plan.digest()))) {
            throw new Failure("its files differ from those that the other members took");
        }
        disk.keep(plan);
        return true;
    }

    /** From the latest store that has not failed it. True once it has finished. */
    private boolean advanceBuild(BuildRequest asked) {
        if (store == null || clock.uptime().compareTo(nextReport) >= 0) {
            StoreAddress latest = untriedStore(asked).orElse(asked.store());
            if (!latest.equals(Objects.requireNonNullElse(store, asked.store()))) {
                build.leaveStore();
            }
            store = latest;
        }
        try {
            if (build.advance(asked.movedTo(store))) {
                return true;
            }
            // Without a majority of the others, its files are the member's only way back.
            BooleanSupplier hasAnotherWay = () -> new LateBuild(control, asked).hasMoved() || server.commitWrite();
            build.giveUpLostStore(hasAnotherWay);
            if (build.keepsCrashing() && hasAnotherWay.getAsBoolean()) {
                build.requireNoCrashLoop();
            }
        } catch (Failure failure) {
            LOG.warn("cannot build from {}: {}", store.describe(), failure.getMessage());
            failedStores.add(store);
            store = null;
            if (untriedStore(asked).isEmpty()) {
                boolean storeMayReturn = failure instanceof Refused || failedStores.size() > 1;
                if (!storeMayReturn || server.commitWrite()) {
                    throw failure;
                }
                failedStores.clear();
                build.rest();
            }
        }
        return false;
    }

    private Optional<StoreAddress> untriedStore(BuildRequest asked) {
        return new LateBuild(control, asked)
                .stores().stream().filter(each -> !failedStores.contains(each)).findFirst();
    }

    private static Failure rowsAreGone() {
        return new Failure("the control tables no longer say what to build");
    }

    /** A new step is told at once: the others stop waiting for a build that the oplog has passed, and would take it for one. */
    private void report(Step step) {
        if (step != reported || clock.uptime().compareTo(nextReport) >= 0) {
            control.lateMembers(late.group()).update(late.name(), last -> last.at(step, build.timeLeft()));
            reported = step;
            nextReport = clock.uptime().plus(REPORT_EVERY);
        }
    }

    private void end(String outcome) {
        close();
        LOG.info("its member, which restore {} went on without, {}", operation(), outcome);
        control.lateMembers(late.group()).update(late.name(), last -> last.at(Step.OVER, null));
        control.cappedTables().post(operation(), late.host(), "the late member " + outcome);
    }
}
