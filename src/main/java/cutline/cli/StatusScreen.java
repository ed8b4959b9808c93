package cutline.cli;

import com.google.common.collect.Lists;
import cutline.archive.LogClock;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.cli.input.Times;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.control.Holder;
import cutline.monitor.Attention;
import cutline.monitor.Finding;
import cutline.monitor.GroupStatus;
import cutline.monitor.Running;
import cutline.monitor.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A {@link Status} for a terminal 80 columns wide: what needs attention, a summary, and then the groups. */
final class StatusScreen {
    private static final int WIDTH = 80;
    private static final int MOST_TABLE_ROWS = 12;

    private final Status status;
    private final Attention attention;

    StatusScreen(Status status) {
        this.status = status;
        this.attention = new Attention(status);
    }

    /** Many groups become a grid, so that they fit on one screen. */
    String brief() {
        return heading() + (status.groups().size() > MOST_TABLE_ROWS ? grid() : table());
    }

    String full() {
        return heading() + table();
    }

    static String lines(List<Finding> findings) {
        return findings.stream()
                .map(finding -> mark(finding.level()) + " " + Columns.printable(finding.what()) + "\n"
                        + (finding.fix().isEmpty() ? "" : "   " + Columns.printable(finding.fix()) + "\n"))
                .collect(Collectors.joining());
    }

    private static String mark(Finding.Level level) {
        return switch (level) {
            case PROBLEM -> "!!";
            case WARNING -> " !";
            case GOOD -> "ok";
        };
    }

    private String heading() {
        Columns summary = new Columns();
        Running running = status.running();
        if (status.standby() != null) {
            summary.row("Standby", "of " + status.standby().from());
            summary.row("", StandbyReport.position(status.standby()));
            summary.row("", StandbyReport.readiness(status.standby()));
        } else if (running != null) {
            summary.row(
                    "Running",
                    running.operation().kind().label() + " "
                            + running.operation().id() + " for "
                            + since(running.operation().startedAt()));
            summary.row(
                    "",
                    running.doing()
                            + amounts(running.bytesDone(), running.bytesTotal())
                            + running.timeLeft(status.at())
                                    .map(left -> ", " + Units.span(left) + " left")
                                    .orElse(""));
            Optional.ofNullable(running.slowestMember())
                    .ifPresent(slowest -> summary.row("Slowest", slowest.host() + ": " + slowest.why()));
        }
        if (status.standby() == null) {
            addRestorable(summary);
        }
        status.stored()
                .lastGoodBackup()
                .ifPresent(backup -> summary.row("Last backup", backup.id() + ", " + since(backup.endedAt()) + " ago"));
        if (running == null && status.stored().lastGoodBackup().isPresent()) {
            summary.row(
                    "Checked",
                    "store read " + ago(status.checks().readThrough()) + ", compared with cluster "
                            + ago(status.checks().comparedAt()));
        }
        status.proofs().summary(status.at()).ifPresent(proved -> summary.row("Proved", proved));
        Optional.ofNullable(status.objectives().recovery())
                .ifPresent(estimate -> summary.row("Recovery", estimate.describe()));
        SavedSettings.of(status).ifPresent(saved -> {
            summary.row("Store", saved.summary());
            saved.details().forEach(summary::row);
        });
        if (status.settings() != null && status.stored().error() == null) {
            summary.row("Encrypted", status.stored().encrypted() ? "yes" : "no");
        }
        status.copies().forEach(copy -> summary.row("Copy", copy.to() + " " + copy.describeLag(status.at())));
        List<Finding> findings = attention.findings();
        return (findings.isEmpty() ? "Nothing needs attention.\n" : lines(findings)) + "\n" + summary + "\n";
    }

    /** Two spans, because after a restore the newest is seconds long and the one before holds the history. */
    private void addRestorable(Columns summary) {
        List<Span> spans = status.stored().restorable().reversed();
        if (spans.isEmpty()) {
            summary.row("Restorable", status.stored().error() == null ? "nothing" : "unknown");
            return;
        }
        Span newest = spans.getFirst();
        summary.row(
                "Restorable",
                Times.wholeSeconds(newest)
                        + (isAhead(newest.to())
                                ? " (in cluster time)"
                                : " (" + since(newest.to().instant()) + " ago)"));
        if (spans.size() > 1) {
            summary.row(
                    "",
                    Times.wholeSeconds(spans.get(1))
                            + (status.stored()
                                            .kept()
                                            .writtenAt(spans.get(1).to())
                                            .isPresent()
                                    ? ", kept"
                                    : "")
                            + (spans.size() > 2 ? ", and more in 'list'" : ""));
        }
    }

    private String table() {
        Columns table = new Columns().row("", "GROUP", "AGENTS", "LAG", "HOLDER", "TOKEN", "WORK");
        for (GroupStatus group : status.groups()) {
            Optional<Running.Part> part = partOf(group);
            Holder holder = part.map(Running.Part::holder).orElse(group.logHolder());
            table.row(
                    mark(attention.levelOf(group)),
                    group.name(),
                    group.agents().size() + "/" + group.members().size(),
                    lag(group),
                    holder == null ? null : holder.host(),
                    holder == null ? null : holder.token(),
                    part.map(StatusScreen::work).orElse(holder == null ? null : "log"));
        }
        return table.toString();
    }

    private String grid() {
        boolean showsLag = status.running() == null || status.standby() != null;
        Columns cells = new Columns();
        for (GroupStatus group : status.groups()) {
            Finding.Level level = attention.levelOf(group);
            String figure = showsLag
                    ? lag(group)
                    : partOf(group).map(StatusScreen::share).orElse(null);
            cells.row((level == Finding.Level.GOOD ? "  " : mark(level)) + group.name(), figure);
        }
        List<String> lines = cells.lines();
        int across = Math.max(1, (WIDTH + 1) / (lines.getFirst().length() + 1));
        return (showsLag ? "Each group's log lag" : "Each group's progress")
                + " ('cutline status --all' shows holders and agents):\n"
                + Lists.partition(lines, across).stream()
                        .map(row -> String.join(" ", row).stripTrailing() + "\n")
                        .collect(Collectors.joining());
    }

    private static String work(Running.Part part) {
        long total = part.progress().bytesTotal();
        String note = part.progress().note();
        if (part.state() != Running.State.WORKING || (total == 0 && note.isEmpty())) {
            return share(part);
        }
        return total == 0 ? note : share(part) + " of " + Units.bytes(total) + " " + note;
    }

    private static String share(Running.Part part) {
        long total = part.progress().bytesTotal();
        if (part.state() != Running.State.WORKING || total == 0) {
            return Json.label(part.state());
        }
        return Math.min(100, 100 * part.progress().bytesDone() / total) + "%";
    }

    private static String amounts(long done, long total) {
        return total == 0 ? "" : ", " + Units.bytes(done) + " of " + Units.bytes(total);
    }

    private Optional<Running.Part> partOf(GroupStatus group) {
        return Optional.ofNullable(status.running()).flatMap(running -> running.partOf(group.name()));
    }

    private @Nullable String lag(GroupStatus group) {
        return status.lagOf(group).map(Units::span).orElse(null);
    }

    private String ago(@Nullable ClusterTime time) {
        return time == null ? "not yet" : since(time.instant()) + " ago";
    }

    private boolean isAhead(ClusterTime time) {
        return time.seconds() - status.at().getEpochSecond() > LogClock.TOLERANCE_SECONDS;
    }

    private String since(Instant instant) {
        return Units.span(Duration.between(instant, status.at()));
    }
}
