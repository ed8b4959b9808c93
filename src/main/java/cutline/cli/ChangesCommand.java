package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.Refused;
import cutline.cli.output.Columns;
import cutline.cli.output.Output;
import cutline.cli.output.ProgressLine;
import cutline.filter.FieldPath;
import cutline.past.Name;
import cutline.past.Reading;
import cutline.restore.plan.Scope;
import cutline.search.ChangeReport;
import cutline.search.ChangeSearch;
import cutline.search.Scans;
import cutline.search.Where;
import cutline.store.ObjectStore;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "changes",
        description = "Show what was written when, and each drop, rename and change of an index.",
        footer = {
            "%nExamples:",
            "  cutline changes --since '1 hour ago'",
            "  cutline changes shop.orders --since '1 hour ago' --bad '{\"price\": 0}'"
        })
final class ChangesCommand implements Runnable {
    @Parameters(arity = "0..1", paramLabel = "DB[.COLL]", description = "Default: the whole cluster.")
    @Nullable
    String scope;

    @Mixin
    SpanOptions times;

    @Option(names = "--field", paramLabel = "PATH", description = "Only the updates that changed this field.")
    @Nullable
    FieldPath field;

    @Option(
            names = "--bad",
            paramLabel = "JSON",
            description = "Only the write after which each document first matched this filter.")
    @Nullable
    String bad;

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    @Override
    public void run() {
        TypedName typedName = scope == null ? null : new TypedName("the name", scope);
        try (TypedFilter typed = new TypedFilter("--bad", bad, store);
                ObjectStore opened = store.open()) {
            Span span = times.settle(new Archive(opened), typedName, output);
            Reading.of(opened, view -> {
                scope = typedName == null
                        ? null
                        : typedName.among(() -> TypedName.namesAt(view, List.of(span.from(), span.to())));
                ChangeReport report = search(view, span, bad == null ? null : typed.where());
                requireFound(view, report);
                remark(report);
                output.result(
                        ChangesJson.of(report, field != null || bad != null),
                        new ChangesScreen(report, scope, field, bad).toString());
                return report;
            });
        }
    }

    private ChangeReport search(ArchiveView view, Span span, @Nullable Where damage) {
        String only = scope;
        Predicate<String> wanted = name -> only == null || Scope.matches(only, Name.parse(name));
        try (ProgressLine progress = output.progress()) {
            return ChangeSearch.run(
                    only == null ? view : view.about(List.of(only)),
                    new ChangeSearch.Question(span, wanted, field, damage),
                    new Scans(progress::update));
        }
    }

    /** A mistyped name must not pass for a collection that nobody wrote to. */
    private void requireFound(ArchiveView view, ChangeReport report) {
        if (scope != null && report.leftOut().containsKey(scope)) {
            throw new Refused(scope + " " + report.leftOut().get(scope));
        }
        boolean quiet = report.collections().isEmpty()
                && report.schemaChanges().isEmpty()
                && report.leftOut().isEmpty();
        if (scope != null
                && quiet
                && !TypedName.namesAt(
                                view,
                                List.of(report.span().from(), report.span().to()))
                        .contains(scope)) {
            throw new NoSuchDocument("there was nothing named " + scope + " in that span");
        }
    }

    private void remark(ChangeReport report) {
        for (Span gap : report.unknown()) {
            output.note("Not counted: the store has no log from " + gap.from().instant() + " to "
                    + gap.to().instant() + ".");
        }
        report.leftOut()
                .forEach((name, why) -> output.note("Not counted: " + Columns.printable(name) + " " + why + "."));
    }
}
