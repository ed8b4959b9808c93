package cutline.tools.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Collects the figures and lays them out. */
public final class Scoreboard {
    private static final String ROW = "%-8s%-13s%9s%11s%10s%12s%8s  %s%n";
    private static final double MB = 1e6;
    private static final double GB = 1e9;

    private final int shards;
    private final Consumer<String> progress;
    private final List<Figure> figures = new ArrayList<>();
    private final List<String> remarks = new ArrayList<>();

    public Scoreboard(int shards, Consumer<String> progress) {
        this.shards = shards;
        this.progress = progress;
    }

    public List<Figure> figures() {
        return List.copyOf(figures);
    }

    public List<String> remarks() {
        return List.copyOf(remarks);
    }

    void progress(String message) {
        progress.accept(message);
    }

    void remark(String text) {
        remarks.add(text);
    }

    void add(Figure figure) {
        figures.add(figure);
        progress("%s: %s took %.2f s".formatted(figure.tool(), figure.step(), figure.seconds()));
        figure.problems().forEach(problem -> progress("  WRONG: " + problem));
    }

    public String table() {
        StringBuilder text = new StringBuilder();
        remarks.forEach(remark -> text.append(remark).append('\n'));
        text.append(ROW.formatted("", "", "", "MB/s", "core-s/GB", "core-s/GB", "agent", ""));
        text.append(ROW.formatted("tool", "step", "seconds", "per shard", "tool", "MongoDB", "RSS MB", "result"));
        figures.forEach(figure -> text.append(row(figure)));
        for (Figure peer : figures) {
            if (!peer.tool().equals(CutlineContender.NAME) && peer.isRight()) {
                ours(peer.step()).ifPresent(figure -> text.append(ratio(figure, peer)));
                if (peer.tool().equals(DumpContender.NAME) && peer.step() == Step.RESTORE) {
                    Stream.of(Step.RESTORE_TIME, Step.FILES_TIME, Step.FILES)
                            .flatMap(step -> ours(step).stream())
                            .forEach(figure -> text.append(ratio(figure, peer)));
                }
            }
        }
        return text.toString();
    }

    private String row(Figure figure) {
        boolean rated = figure.step().movesAllData() && figure.isRight();
        return ROW.formatted(
                figure.tool(),
                figure.step(),
                "%.2f".formatted(figure.seconds()),
                rated ? "%.1f".formatted(figure.bytes() / MB / shards / figure.seconds()) : "-",
                rated ? perGb(figure.toolCpu(), figure) : "-",
                rated ? perGb(figure.serverCpu(), figure) : "-",
                figure.peakRssBytes() == 0 ? "-" : "%.0f".formatted(figure.peakRssBytes() / MB),
                figure.isRight() ? "ok" : "WRONG");
    }

    private static String perGb(Duration cpu, Figure figure) {
        return "%.1f".formatted(cpu.toMillis() / 1e3 / (figure.bytes() / GB));
    }

    private Optional<Figure> ours(Step step) {
        return figures.stream()
                .filter(figure ->
                        figure.tool().equals(CutlineContender.NAME) && figure.step() == step && figure.isRight())
                .findFirst();
    }

    private static String ratio(Figure ours, Figure peer) {
        return "%s %s / cutline %s = %.2f%n"
                .formatted(peer.tool(), peer.step(), ours.step(), peer.seconds() / ours.seconds());
    }
}
