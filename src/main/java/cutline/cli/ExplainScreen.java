package cutline.cli;

import cutline.base.Units;
import cutline.cli.output.Columns;
import cutline.explain.Explanation;
import cutline.explain.HostLane;
import cutline.explain.PhaseTimes;
import cutline.explain.Straggler;
import cutline.monitor.GroupStatus;
import cutline.work.Cause;
import cutline.work.Spent;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What {@code explain} prints. Without {@code everyMember} it fits a screen, however large the cluster. */
record ExplainScreen(Explanation explanation, boolean everyMember) {
    private static final int LAST_SHOWN = 3;
    private static final int BARS_SHOWN = 16;

    /** With a lower limit, the time is all fixed costs, and a ratio says nothing. */
    private static final double LEAST_TELLING_LIMIT = 1;

    @Override
    public String toString() {
        if (explanation.hosts().isEmpty()) {
            return headline() + "No agent has recorded any work on it yet.\n";
        }
        return String.join("\n", headline(), phases(), shares(), last(), bars())
                + (everyMember ? "\n" + members() : "");
    }

    private String headline() {
        Explanation.Subject subject = explanation.subject();
        double limit = explanation.limit().seconds();
        String took = "The " + subject.kind().label() + " " + subject.id()
                + (subject.isRunning() ? " has run for " : " took ") + Units.seconds(explanation.seconds()) + ".\n";
        if (limit == 0) {
            return took + (subject.isRunning() ? "" : "It moved no documents, so the hardware sets no limit.\n");
        }
        String ratio = subject.isRunning() || limit < LEAST_TELLING_LIMIT
                ? ""
                : String.format(Locale.ROOT, " It took %.1f times that.", explanation.seconds() / limit);
        return took + "The least that this hardware could need is "
                + (limit < LEAST_TELLING_LIMIT ? "under a second" : Units.seconds(limit)) + ", set by "
                + explanation.limit().bound() + "." + ratio + "\n";
    }

    private String phases() {
        Columns table = new Columns().row("PHASE", "HOSTS", "HALF DONE", "90% DONE", "LAST DONE");
        for (PhaseTimes phase : explanation.phases()) {
            table.row(
                    phase.name(),
                    phase.hosts(),
                    phase.timeOf(50).map(Units::seconds).orElse(null),
                    phase.timeOf(90).map(Units::seconds).orElse(null),
                    phase.timeOf(100).map(Units::seconds).orElse(phase.unfinished() + " still at it"));
        }
        return table.toString();
    }

    private String shares() {
        Spent shares = explanation.shares();
        return "Up to " + Units.seconds(explanation.sharesUntil()) + ", the members' time went to: "
                + Arrays.stream(Cause.values())
                        .sorted(Comparator.comparingDouble(shares::on).reversed())
                        .map(cause -> cause.label() + " " + percent(shares.on(cause)))
                        .collect(Collectors.joining(", "))
                + ".\n";
    }

    private String last() {
        Columns table = new Columns().row("LAST", "OWN TIME", "CAUSE", "WHY");
        explanation.last().stream()
                .limit(LAST_SHOWN)
                .forEach(late -> table.row(
                        late.host(), Units.seconds(late.seconds()), late.cause().label(), late.why()));
        return table.toString();
    }

    /** The latest hosts, and those of the leading group, which show the steps that belong to no shard. */
    private String bars() {
        List<HostLane> all = explanation.hosts().stream().map(Straggler::lane).toList();
        List<HostLane> shown = inGroups(all.stream()
                .sorted(Comparator.comparing(lane -> !lane.group().leads()))
                .limit(everyMember ? all.size() : BARS_SHOWN));
        return new WorkBars(shown, explanation.seconds())
                + (shown.size() == all.size()
                        ? ""
                        : "--members also shows the " + Units.count(all.size() - shown.size(), "host")
                                + " that took less time.\n");
    }

    private String members() {
        Columns table = new Columns()
                .row(Stream.of(
                                Stream.of("HOST", "DONE AT"),
                                Arrays.stream(Cause.values()).map(Cause::name),
                                Stream.of("DOCUMENTS", "VIA STORE", "FROM PEERS", "FILES"))
                        .flatMap(cells -> cells)
                        .toArray());
        for (HostLane lane : inGroups(explanation.hosts().stream().map(Straggler::lane))) {
            Spent shares = lane.spentBefore(lane.finish()).scaledTo(1);
            table.row(Stream.of(
                            Stream.of(lane.host(), Units.seconds(lane.finish())),
                            Arrays.stream(Cause.values()).map(cause -> percent(shares.on(cause))),
                            Stream.of(
                                            lane.tally().done().bytes(),
                                            lane.tally().moved().store(),
                                            lane.tally().moved().peers(),
                                            lane.tally().moved().files())
                                    .map(Units::bytes))
                    .flatMap(cells -> cells)
                    .toArray());
        }
        return table.toString();
    }

    private static List<HostLane> inGroups(Stream<HostLane> lanes) {
        return lanes.sorted(Comparator.comparing((HostLane lane) -> lane.group().name(), GroupStatus.NAME_ORDER)
                        .thenComparing(HostLane::host))
                .toList();
    }

    private static String percent(double share) {
        return Math.round(100 * share) + "%";
    }
}
