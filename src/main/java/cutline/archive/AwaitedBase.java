package cutline.archive;

import com.google.common.base.Ascii;
import cutline.base.ClusterTime;
import cutline.base.OldWording;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The base that a group needs after a restore by files, in order to do without the sources of its {@link Fill}s. The ledger
 * has it under a name of the form {@code OPERATION/KIND/GROUP}, in lists that every release carries over.
 *
 * @param group its id
 * @param time for {@link Kind#SOURCE} the time restored, and for {@link Kind#IMPORT} the last one before the switch
 */
public record AwaitedBase(String operation, Kind kind, String group, ClusterTime time) {
    private static final Pattern NAME = Pattern.compile("([^/]+)/(source|import)/([^/]+)");

    public enum Kind {
        /** The source is in this store. A pin keeps it, and every time is offered meanwhile. */
        SOURCE,
        /** The source is in another store. An empty dirty span says so, and no later time is offered meanwhile. */
        IMPORT
    }

    public static List<AwaitedBase> in(LedgerState ledger) {
        return Stream.concat(
                        ledger.pins().stream().map(pin -> named(pin.operation(), pin.time())),
                        ledger.dirty().stream().map(span -> named(span.operation(), span.after())))
                .flatMap(Optional::stream)
                .toList();
    }

    /** Whether a pin or dirty span of this name stands for one of these, and not for a running restore. */
    public static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    public String name() {
        return operation + "/" + Ascii.toLowerCase(kind.name()) + "/" + group;
    }

    /** The end of the restore's dirty span, which is {@link ClusterTime#MAX} while that is open. */
    public Optional<ClusterTime> cleanAt(LedgerState ledger) {
        return ledger.dirty().stream()
                .filter(span -> span.operation().equals(operation))
                .map(DirtySpan::until)
                .findAny();
    }

    /** Whether it is an import for which {@code stored} has no base yet. */
    public boolean withholdsPresentOf(GroupView stored) {
        return kind == Kind.IMPORT
                && group.equals(stored.group().id())
                && missing().mendedAt(stored).isEmpty();
    }

    /** Withdraws the times from {@code first} until the group has been copied again, and lets go of the source. */
    public void giveUp(Archive archive, ClusterTime first, String why) {
        String reason = OldWording.OF_RESTORED_DOCUMENTS + operation + " could not be stored: " + why;
        archive.withdrawals()
                .report(lostFrom(first), Withdrawal.Ground.RESTORED_DOCUMENTS, null, reason, first.instant());
        archive.ledger().unpin(name());
    }

    public boolean wasGivenUp(Archive archive, ClusterTime first) {
        return archive.withdrawals().read().stream()
                .filter(each -> each.only() == null)
                .anyMatch(each -> each.cause() != null && each.cause().includes(lostFrom(first)));
    }

    /** Undoes {@link #giveUp}, once the base has been written after all. */
    public void offerAgain(Archive archive, ClusterTime first) {
        archive.withdrawals().forget(List.of(lostFrom(first)));
    }

    public BadHistory lostFrom(ClusterTime first) {
        return new BadHistory(group, BadHistory.Kind.WRONG, first.previous(), first);
    }

    /** The times that an import keeps out of the window. Like those of a missing object, they end at the next base. */
    Optional<Withdrawal> withheld(LedgerState ledger) {
        ClusterTime after =
                cleanAt(ledger).map(ClusterTime::previous).orElse(time).max(time);
        String reason = OldWording.OF_RESTORED_DOCUMENTS + operation + " have not been copied from the other store";
        return kind == Kind.IMPORT
                ? Optional.of(new Withdrawal(
                        after,
                        ClusterTime.MAX,
                        null,
                        reason,
                        time.instant(),
                        missing(),
                        Withdrawal.Ground.RESTORED_DOCUMENTS))
                : Optional.empty();
    }

    private BadHistory missing() {
        return new BadHistory(group, BadHistory.Kind.DAMAGED, time, time);
    }

    private static Optional<AwaitedBase> named(String name, ClusterTime time) {
        return Optional.of(NAME.matcher(name))
                .filter(Matcher::matches)
                .map(parts -> new AwaitedBase(
                        parts.group(1), Kind.valueOf(Ascii.toUpperCase(parts.group(2))), parts.group(3), time));
    }
}
