package cutline.restore.files;

import cutline.base.Clock;
import cutline.restore.files.MemberReport.Stage;
import cutline.restore.files.StagedGroup.DataMember;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells the members that are making progress from those that have stalled, by when their reports last changed. */
final class MemberProgress {
    static final Duration STALLED_AFTER = Duration.ofMinutes(2);

    /** For a member that is down, or has no agent. */
    private static final Duration ABSENT_AFTER = Duration.ofSeconds(15);

    /**
     * @param silence since its report last changed, or it was last given something to do
     * @param absence for how long it or its agent has been down, with no news
     */
    record MemberState(DataMember member, MemberReport report, Duration silence, Duration absence) {
        String host() {
            return member.host();
        }

        boolean is(Stage stage) {
            return report.stage() == stage;
        }

        boolean isUnable() {
            return is(Stage.UNABLE) || is(Stage.UNSUITED);
        }

        boolean hasStalled() {
            return silence.compareTo(STALLED_AFTER) > 0 || absence.compareTo(ABSENT_AFTER) > 0;
        }

        String describe() {
            String state = !report.note().isEmpty()
                    ? report.note()
                    : !member.hasAgent() ? "its agent is not running" : member.up() ? "no progress" : "it is down";
            return host() + ": " + state;
        }
    }

    private record Seen(List<Object> progress, Duration at, Duration presentAt) {}

    private final Clock clock;
    private final Map<String, Seen> seen = new HashMap<>();

    MemberProgress(Clock clock) {
        this.clock = clock;
    }

    /** A member that has not reported counts as having just begun. */
    List<MemberState> observe(List<DataMember> members, List<MemberReport> reports) {
        return members.stream()
                .map(member -> stateOf(
                        member,
                        reports.stream()
                                .filter(report -> report.host().equals(member.host()))
                                .findAny()
                                .orElse(new MemberReport(member.host(), Stage.CHECKING, 0, 0, 0, 0, ""))))
                .toList();
    }

    /** For a member that was rightly silent, as it waited for the holder. */
    void resetSilence(String host) {
        seen.remove(host);
    }

    private MemberState stateOf(DataMember member, MemberReport report) {
        List<Object> progress = List.of(report.stage(), report.bytesDone(), report.steps(), report.round());
        Seen last = seen.get(member.host());
        if (last == null && (report.stage() == Stage.CHECKING || report.stage() == Stage.BUILDING)) {
            // One that was lost during the build is not waited for afresh by each task and each holder.
            last = new Seen(progress, clock.uptime(), clock.uptime().minus(member.downFor()));
        } else if (last == null || !last.progress().equals(progress)) {
            last = new Seen(progress, clock.uptime(), clock.uptime());
        } else if (member.hasAgent() && (member.up() || report.stage() == Stage.RESTARTING)) {
            last = new Seen(progress, last.at(), clock.uptime());
        }
        seen.put(member.host(), last);
        return new MemberState(member, report, clock.since(last.at()), clock.since(last.presentAt()));
    }
}
