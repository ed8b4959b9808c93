package cutline.restore.preflight;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import com.google.common.graph.Traverser;
import cutline.base.Refused;
import cutline.bson.RawDocument;
import cutline.fold.Definitions;
import cutline.past.Name;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Scope;
import cutline.restore.plan.ViewSources;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.bson.BsonArray;
import org.bson.BsonDocument;

/**
 * The views as a restore would leave them: those of the backup within its scope, and the live ones outside it. Each set
 * was valid by itself, but together they can break the server's rules for views that read from views.
 */
final class ViewGraph {
    private static final int MOST_VIEWS_IN_A_CHAIN = 20;
    private static final long MOST_BYTES_IN_A_CHAIN = 16_000_000;

    private final Map<Name, BsonDocument> views;
    /** From each view to the views that it reads. */
    private final MutableGraph<Name> reads =
            GraphBuilder.directed().allowsSelfLoops(true).build();

    private final Map<Name, Integer> depths = new HashMap<>();
    private final Map<Name, Long> sizes = new HashMap<>();

    /** {@code views} has each one's options. */
    ViewGraph(Map<Name, BsonDocument> views) {
        this.views = views;
        views.forEach((view, options) -> {
            reads.addNode(view);
            ViewSources.of(options).stream()
                    .map(source -> new Name(view.db(), source))
                    .filter(views::containsKey)
                    .forEach(source -> reads.putEdge(view, source));
        });
    }

    /** Refuses a restore that would define a view against the rules, or break a view that it leaves alone. */
    static void check(DesiredState desired, Map<Name, BsonDocument> live) {
        Map<Name, BsonDocument> restored = new TreeMap<>(changedViews(desired, live));
        desired.timeSeriesViews()
                .forEach((view, series) -> restored.put(view, series.source().options()));
        Map<Name, BsonDocument> all = new TreeMap<>(Maps.filterKeys(
                live, name -> !desired.scope().covers(name) || desired.views().containsKey(name)));
        all.putAll(restored);
        // A whole database comes back as it was, with no live view left beside it.
        Scope scope = desired.scope();
        new ViewGraph(all)
                .requireValid(
                        Sets.filter(restored.keySet(), view -> scope.replaced().contains(view.toString())));
    }

    /** The options of the views that the restore must create or redefine. */
    static Map<Name, BsonDocument> changedViews(DesiredState desired, Map<Name, BsonDocument> live) {
        return Maps.filterEntries(
                Maps.transformValues(desired.views(), view -> view.options()),
                view -> !Definitions.sameView(view.getValue(), live.getOrDefault(view.getKey(), new BsonDocument())));
    }

    /** Looks at {@code changed}, and at every view that depends on one of those. */
    void requireValid(Iterable<Name> changed) {
        for (Name view : Traverser.<Name>forGraph(reads::predecessors).breadthFirst(changed)) {
            depth(view, new ArrayList<>());
            if (size(view) > MOST_BYTES_IN_A_CHAIN) {
                throw refusal("the view " + view + " would start a chain whose pipelines have over 16 MB together");
            }
            for (Name source : reads.successors(view)) {
                if (!Definitions.sameValue(collation(view), collation(source))) {
                    throw refusal(
                            "the view " + view + " would read from " + source + ", which would have another collation");
                }
            }
        }
    }

    /** How many views the longest chain from {@code view} has. {@code path} holds those that led to it. */
    private int depth(Name view, List<Name> path) {
        if (path.contains(view)) {
            throw refusal("these views would read from each other in a cycle: "
                    + path.subList(path.indexOf(view), path.size()));
        }
        int depth = depths.getOrDefault(view, 1);
        if (path.size() + depth > MOST_VIEWS_IN_A_CHAIN) {
            throw refusal("the view " + path.getFirst() + " would start a chain of more than " + MOST_VIEWS_IN_A_CHAIN
                    + " views");
        }
        if (!depths.containsKey(view)) {
            path.add(view);
            for (Name source : reads.successors(view)) {
                depth = Math.max(depth, 1 + depth(source, path));
            }
            path.removeLast();
            depths.put(view, depth);
        }
        return depth;
    }

    /** The bytes of the pipelines in the largest chain from {@code view}, which has no cycle. */
    private long size(Name view) {
        Long size = sizes.get(view);
        if (size == null) {
            size = Objects.requireNonNull(views.get(view)).getArray("pipeline", new BsonArray()).stream()
                            .mapToLong(
                                    stage -> RawDocument.of(stage.asDocument()).length())
                            .sum()
                    + reads.successors(view).stream()
                            .mapToLong(this::size)
                            .max()
                            .orElse(0);
            sizes.put(view, size);
        }
        return size;
    }

    private BsonDocument collation(Name view) {
        return Definitions.collation(Objects.requireNonNull(views.get(view)));
    }

    private static Refused refusal(String problem) {
        return new Refused(problem + "; restore them together, or drop the live view first");
    }
}
