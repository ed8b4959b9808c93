package cutline.undo;

import com.google.common.collect.Maps;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.diff.LoggedTransactions.OnShard;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The undos that wrote to a collection in the history that this one reads. Their writes must not pass for a client's, or
 * a second run would call every document a conflict, and subtract from counters twice.
 */
final class EarlierUndos {
    private final Map<String, UndoState> byId;
    private final Span history;
    private final List<Run> runs;

    /** When one undo wrote. */
    record Run(UndoState undo, Span span) {}

    /** {@code all} are {@linkplain UndoState#isOf of} the collection. {@code history} excludes its start. */
    EarlierUndos(List<UndoState> all, Span history) {
        this.byId = Maps.uniqueIndex(all, UndoState::id);
        this.history = history;
        this.runs = all.stream().flatMap(undo -> runOf(undo, history)).toList();
    }

    private static Stream<Run> runOf(UndoState undo, Span history) {
        UndoState.Scope scope = undo.scope();
        if (scope == null) {
            return Stream.empty();
        }
        ClusterTime from = scope.horizon().max(history.from());
        ClusterTime to =
                undo.summary() == null ? history.to() : undo.summary().endedAt().min(history.to());
        return from.isBefore(to) ? Stream.of(new Run(undo, new Span(from, to))) : Stream.empty();
    }

    List<Run> runs() {
        return runs;
    }

    /** Whether the history holds all of the span of {@code undo}, and so shows which write its {@code --bad} chose. */
    boolean seesSpanOf(UndoState undo) {
        return !undo.request().since().isBefore(history.from());
    }

    /** Whether the span of {@code request} may hold an undo's write, also where it is before the history. */
    boolean wroteWithin(UndoRequest request) {
        Span span = new Span(request.since(), request.until());
        return byId.values().stream()
                .flatMap(undo -> runOf(undo, span))
                .findAny()
                .isPresent();
    }

    UndoRequest requestOf(String undo) {
        return Objects.requireNonNull(byId.get(undo)).request();
    }

    Optional<UndoState> reversedBy(UndoState undo) {
        return Optional.ofNullable(undo.request().reverses()).map(byId::get);
    }

    /** The undo that {@code request} reverses, the one that this reversed, and so on. */
    Stream<UndoState> chainReversedBy(UndoRequest request) {
        return Stream.ofNullable(request.reverses())
                .flatMap(id -> Stream.ofNullable(byId.get(id)))
                .flatMap(undo -> Stream.concat(Stream.of(undo), chainReversedBy(undo.request())));
    }

    /** Those that chose by {@code --bad}, perhaps among the writes that {@code request} is about. */
    Stream<UndoState> filteringWithin(UndoRequest request) {
        Span span = new Span(request.since().next(), request.until());
        return runs.stream()
                .map(Run::undo)
                .filter(undo -> undo.request().bad() != null && undo.request().overlaps(span));
    }

    /** Their writes in {@code range}. */
    UndoWrites writes(KeyRange range, Function<Span, Cursor<OnShard>> log) {
        return new UndoWrites(runs, range, log);
    }
}
