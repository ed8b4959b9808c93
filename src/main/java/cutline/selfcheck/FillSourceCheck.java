package cutline.selfcheck;

import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.Base;
import cutline.archive.Fill;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Refused;
import cutline.past.GroupAt;
import cutline.run.RunReader;
import cutline.store.MissingObject;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Until a group has its {@link AwaitedBase}, its present also depends on objects of an earlier time, and perhaps of other
 * groups. This lists those, and gives the base up if one is gone, so that no backup is done without them.
 */
public record FillSourceCheck(Archive archive, Group group, Clock clock) {
    private static final Duration BEFORE_LOOKING_AGAIN = Duration.ofSeconds(2);

    /** Returns a line about what is gone, if the times after {@code base} need it. */
    public List<String> run(Base base) {
        if (AwaitedBase.in(archive.ledger().read()).isEmpty() || firstLoss(base).isEmpty()) {
            return List.of();
        }
        // Compaction may have replaced it.
        clock.sleep(BEFORE_LOOKING_AGAIN);
        Optional<Loss> loss = firstLoss(base);
        loss.ifPresent(lost -> lost.awaited().giveUp(archive, lost.first(), lost.problem()));
        return loss.stream().map(Loss::problem).toList();
    }

    private Optional<String> unreadableIn(GroupView view, List<Fill.Logged> fills) {
        ClusterTime end = view.log().settled();
        if (fills.isEmpty() || view.coverage().baseFor(end).isEmpty()) {
            return Optional.empty();
        }
        try {
            GroupAt present = new GroupAt(archive.store(), view.sourcesAt(end));
            fills.forEach(logged -> present.requireSourceOf(logged.fill()));
            return Optional.empty();
        } catch (Damaged | MissingObject | Refused unreadable) {
            return Optional.of(lossShownBy(unreadable));
        }
    }

    private record Loss(AwaitedBase awaited, ClusterTime first, String problem) {}

    private Optional<Loss> firstLoss(Base base) {
        LedgerState ledger = archive.contents();
        GroupView view = archive.group(group, ledger);
        RunReader reader = new RunReader(archive.store());
        for (AwaitedBase awaited : AwaitedBase.in(ledger)) {
            if (awaited.kind() == AwaitedBase.Kind.SOURCE && awaited.group().equals(group.id())) {
                List<Fill.Logged> fills = Fill.Logged.in(view, awaited.operation(), base.from(), reader).stream()
                        .filter(logged -> logged.at().isAfter(base.from()))
                        .toList();
                Optional<String> problem = fills.stream()
                        .flatMap(logged -> logged.fill().groups().stream())
                        .distinct()
                        .flatMap(source -> absentIn(archive, archive.group(source, ledger), awaited.time()).stream())
                        .findFirst()
                        .or(() -> unreadableIn(view, fills));
                if (problem.isPresent()) {
                    ClusterTime first =
                            awaited.cleanAt(ledger).orElse(fills.getFirst().at());
                    return Optional.of(new Loss(awaited, first, problem.get()));
                }
            }
        }
        return Optional.empty();
    }

    /** Says what {@code origin} lacks of one of its groups at {@code time}, if anything. */
    public static Optional<String> absentIn(Archive origin, GroupView source, ClusterTime time) {
        try {
            return new ListedSlots(origin.store())
                    .absent(source.sourcesAt(time).runs().all()).stream()
                            .findFirst()
                            .map(run -> run.object() + " is gone");
        } catch (Damaged | MissingObject | Refused unreadable) {
            return Optional.of(lossShownBy(unreadable));
        }
    }

    private static String lossShownBy(RuntimeException unreadable) {
        if (Refused.isForLackOfKey(unreadable)) {
            throw unreadable;
        }
        return String.valueOf(unreadable.getMessage());
    }
}
