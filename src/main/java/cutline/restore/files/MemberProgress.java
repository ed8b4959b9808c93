package cutline.restore.files;

import com.google.common.collect.Comparators;
import cutline.base.Clock;
import cutline.control.Row;
import cutline.restore.files.MemberReport.Delay;
import cutline.restore.files.MemberReport.Stage;
import cutline.restore.files.StagedGroup.DataMember;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Tells the members that are making progress from those that have stalled, by their reports. */
final class MemberProgress {
    static final Duration STALLED_AFTER = Duration.ofMinutes(2);

    /** For a member that is down, or has no agent. */
    private static final Duration ABSENT_AFTER = Duration.ofSeconds(15);

    /** It leaves a member that is at work the time to report once more. */
    private static final Duration LONGEST_UNSEEN = STALLED_AFTER.minusSeconds(5);

    /**
     * @param silence since it last got any nearer, or was given something to do
     * @param absence for how long it or its agent has been down, with no news
     */
    record MemberState(DataMember member, MemberReport report, Duration silence, Duration absence) {
        String host() {
            return member.host();
        }

        boolean is(Stage stage) {
            return report.stage() == stage;
        }

        /** Whether it needs nothing more than its restart, if that. */
        boolean isReady() {
            return is(Stage.READY) || is(Stage.RESTARTING) || is(Stage.VERIFIED);
        }

        boolean isUnable() {
            return is(Stage.UNABLE) || is(Stage.UNSUITED);
        }

        boolean hasStalled() {
            return silence.compareTo(STALLED_AFTER) > 0 || absence.compareTo(ABSENT_AFTER) > 0;
        }

        /** Whether it has been silent for over {@code limit}, and for longer than the cause that its agent names may take. */
        boolean isOverdue(Duration limit) {
            Duration excused = member.up() && !member.hasAgent()
                    ? Duration.ZERO
                    : delay(report).mayLast();
            return silence.compareTo(Comparators.max(limit, excused)) > 0;
        }

        String describe() {
            return host() + ": " + trouble();
        }

        String trouble() {
            return !report.note().isEmpty()
                    ? report.note()
                    : !member.hasAgent() ? "its agent is not running" : member.up() ? "no progress" : "it is down";
        }
    }

    private record Seen(List<Object> progress, Duration at, Duration presentAt) {}

    private final Clock clock;
    private final Map<String, Seen> seen = new HashMap<>();
    private Duration observedAt = Duration.ZERO;

    MemberProgress(Clock clock) {
        this.clock = clock;
    }

    List<MemberState> observe(List<DataMember> members, List<Row<MemberReport>> reports) {
        // What kept the holder from the control tables may have kept the members' heartbeats from them too.
        if (clock.since(observedAt).compareTo(ABSENT_AFTER) > 0) {
            seen.replaceAll((_, last) -> new Seen(last.progress(), last.at(), clock.uptime()));
        }
        observedAt = clock.uptime();
        // A member that has not reported has had at least as long for that as any that has.
        Duration oldest = reports.stream().map(Row::age).reduce(Duration.ZERO, Comparators::max);
        return members.stream()
                .map(member -> reports.stream()
                        .filter(row -> row.value().host().equals(member.host()))
                        .findAny()
                        .map(row -> stateOf(member, row.value(), row.age()))
                        .orElseGet(() -> stateOf(
                                member,
                                new MemberReport(member.host(), Stage.CHECKING, 0, 0, 0, 0, "", Delay.NONE),
                                oldest)))
                .toList();
    }

    /** For a member that was rightly silent, as it waited for the holder. */
    void resetSilence(String host) {
        seen.remove(host);
    }

    private static Delay delay(MemberReport report) {
        return Objects.requireNonNullElse(report.delay(), Delay.NONE);
    }

    private MemberState stateOf(DataMember member, MemberReport report, Duration age) {
        List<Object> progress = List.of(
                report.stage(),
                report.bytesDone(),
                report.steps(),
                report.round(),
                Optional.ofNullable(report.delay()));
        Duration movedAt = clock.uptime().minus(delay(report).lasted());
        Seen last = seen.get(member.host());
        if (last == null) {
            // The age may span two machines' clocks, so by itself it never makes a member count as stalled.
            Duration unseen = report.delay() == null ? Duration.ZERO : Comparators.min(age, LONGEST_UNSEEN);
            boolean building = report.stage().compareTo(Stage.BUILT) <= 0;
            last = new Seen(
                    progress, movedAt.minus(unseen), clock.uptime().minus(building ? member.downFor() : Duration.ZERO));
        } else if (!last.progress().equals(progress)) {
            // The end of its agent's build brings a member that has long been down no nearer.
            boolean justBuilt = report.stage() == Stage.BUILT && last.progress().getFirst() == Stage.BUILDING;
            last = new Seen(progress, movedAt, clock.uptime().minus(justBuilt ? member.downFor() : Duration.ZERO));
        } else if (member.hasAgent() && (member.up() || report.stage() == Stage.RESTARTING)) {
            last = new Seen(progress, last.at(), clock.uptime());
        }
        seen.put(member.host(), last);
        return new MemberState(member, report, clock.since(last.at()), clock.since(last.presentAt()));
    }
}
