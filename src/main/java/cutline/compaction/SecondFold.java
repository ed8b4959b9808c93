package cutline.compaction;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.Fill;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.control.BuildCheck;
import cutline.control.BuildChecks;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.past.DocumentSum;
import cutline.past.FillSums;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Folds a restore's sources again for the {@link BuildJudge} where no base has done so: the cluster has no store yet, or the
 * base changed hands. It changes no data, so it needs no lease. An agent that is at it keeps the check's row fresh.
 */
public final class SecondFold {
    /** Clients come back to cold caches just after a restore. It is also how long a row that is kept fresh may rest. */
    static final Duration PAUSE = Duration.ofMinutes(1);

    static final Duration AFTER_A_FAILURE = Duration.ofMinutes(10);

    private static final Logger LOG = LoggerFactory.getLogger(SecondFold.class);

    private final Control control;
    private final BuildChecks checks;
    private final Group group;
    private final Function<StoreAddress, Archive> archives;
    private final Clock clock;
    private final Executor threads;
    private @Nullable Attempt attempt;
    private @Nullable Duration restoringAt;

    private record Attempt(BuildCheck check, FutureTask<Map<UUID, DocumentSum>> sums) {}

    public SecondFold(
            Control control, Group group, Function<StoreAddress, Archive> archives, Clock clock, Executor threads) {
        this.control = control;
        this.checks = new BuildChecks(control);
        this.group = group;
        this.archives = archives;
        this.clock = clock;
        this.threads = threads;
    }

    /** To be called every few seconds. It costs one small read while there is nothing to check. */
    public void look() {
        if (attempt != null) {
            follow(attempt);
            return;
        }
        List<Row<BuildCheck>> due =
                checks.openOf(group).stream().filter(SecondFold::isFree).toList();
        if (!due.isEmpty() && isQuiet()) {
            due.stream()
                    .filter(row -> !awaitsBase(row.value()))
                    .findFirst()
                    .flatMap(row -> checks.replace(row, row.value().triedAgain()))
                    .ifPresent(claimed -> begin(claimed.value()));
        }
    }

    private static boolean isFree(Row<BuildCheck> row) {
        BuildCheck check = row.value();
        return !check.isGivenUp() && row.age().compareTo(check.problem().isEmpty() ? PAUSE : AFTER_A_FAILURE) > 0;
    }

    private boolean isQuiet() {
        if (control.operations()
                .running()
                .filter(running -> running.kind() == Operation.Kind.RESTORE)
                .isPresent()) {
            restoringAt = clock.uptime();
        }
        return restoringAt == null || clock.since(restoringAt).compareTo(PAUSE) > 0;
    }

    /** A store that cannot be read gets no base either. */
    private boolean awaitsBase(BuildCheck check) {
        try {
            return own().filter(archive -> awaitsBase(check, archive)).isPresent();
        } catch (StoreUnavailable | Failure unreadable) {
            return false;
        }
    }

    private boolean awaitsBase(BuildCheck check, Archive archive) {
        LedgerState ledger = archive.contents();
        return AwaitedBase.in(ledger).stream()
                .filter(base -> base.operation().equals(check.operation())
                        && base.group().equals(group.id()))
                .anyMatch(base -> {
                    GroupView view = archive.group(group, ledger);
                    return view.coverage().willCover(base.time())
                            && (base.kind() == AwaitedBase.Kind.SOURCE || base.withholdsPresentOf(view));
                });
    }

    private void begin(BuildCheck check) {
        FutureTask<Map<UUID, DocumentSum>> sums = new FutureTask<>(() -> fold(check));
        attempt = new Attempt(check, sums);
        threads.execute(sums);
    }

    private Map<UUID, DocumentSum> fold(BuildCheck check) {
        List<Fill> fills = Lists.transform(checks.sumsOf(check), BuildChecks.Built::fill);
        if (fills.isEmpty()) {
            throw new Failure("the sums of its build are gone");
        }
        Archive source = Optional.ofNullable(fills.getFirst().from())
                .map(archives)
                .or(this::own)
                .orElseThrow(() -> new Failure("the cluster no longer has a store"));
        return FillSums.fold(fills, source, CompactionJob.PIECES_AT_ONCE);
    }

    /** If the verdict cannot be recorded, the next look tries again. */
    private void follow(Attempt current) {
        BuildCheck check = current.check();
        switch (current.sums().state()) {
            case RUNNING ->
                checks.openOf(group).stream()
                        .filter(row -> row.value().equals(check))
                        .forEach(row -> checks.replace(row, check));
            case SUCCESS -> {
                new BuildJudge(control, own(), clock).judge(group, Parallel.await(current.sums()));
                attempt = null;
            }
            case FAILED, CANCELLED -> {
                Throwable cause = current.sums().exceptionNow();
                String why = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
                LOG.info("cannot yet check the documents of {}: {}", check.describe(), why);
                checks.update(check, now -> now.failed(why));
                attempt = null;
            }
        }
    }

    private Optional<Archive> own() {
        return control.settings().value(Rows.ONLY).map(settings -> archives.apply(settings.store()));
    }
}
