package cutline.open;

import cutline.base.Refused;
import cutline.base.Units;
import cutline.local.LocalCollection;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.past.ViewAt;
import cutline.restore.plan.NameChoice;
import cutline.restore.plan.Scope;
import cutline.restore.plan.ViewSources;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * What is served: the chosen collections and views, and all that those views read.
 *
 * @param remarks a sentence for each way in which that is not just what was asked for
 */
public record OpenChoice(List<LocalCollection> collections, List<ViewAt> views, List<String> remarks) {
    static OpenChoice of(ClusterAt cluster, NameChoice choice, BsonDocument filter) {
        Set<Name> present = cluster.withCatalogsRead().names().stream()
                .filter(name -> Scope.EVERYTHING.place(name).isPresent())
                .map(Name::visible)
                .collect(Collectors.toSet());
        requireMatches(cluster, choice, present);
        Set<Name> excluded = cluster.excluded().stream()
                .map(each -> new Name(each.db(), each.visibleName()))
                .collect(Collectors.toSet());
        Set<Name> asked = new TreeSet<>();
        present.stream().filter(name -> choice.chooses(name.toString())).forEach(asked::add);
        Set<String> databases = asked.stream().map(Name::db).collect(Collectors.toSet());
        Map<Name, ViewAt> views = cluster.viewsIn(databases::contains).stream()
                .collect(Collectors.toMap(view -> new Name(view.db(), view.name()), view -> view));

        List<String> remarks = new ArrayList<>();
        Set<Name> served = new TreeSet<>();
        for (Name name : asked) {
            Set<Name> needed = new TreeSet<>();
            addWithSources(name, views, needed);
            needed.retainAll(present);
            List<Name> lacking = needed.stream()
                    .filter(each -> excluded.contains(each) || choice.except().choose(each.toString()))
                    .toList();
            if (lacking.isEmpty()) {
                served.addAll(needed);
            } else if (views.containsKey(name)) {
                remarks.add("The view " + name + " is left out, as it would lack " + some(lacking) + ".");
            } else if (choice.only().names().contains(name.toString())) {
                throw cluster.exclusionOf(name.toString());
            } else {
                remarks.add(name + " is left out, as it was excluded from the backups.");
            }
        }
        if (served.isEmpty()) {
            throw new Refused(Stream.concat(Stream.of("nothing is left to serve."), remarks.stream())
                    .collect(Collectors.joining(" ")));
        }
        List<Name> added = served.stream().filter(name -> !asked.contains(name)).toList();
        if (!added.isEmpty()) {
            remarks.add("The views read " + some(added) + ", which the login can therefore read too.");
        }
        List<ViewAt> servedViews =
                served.stream().filter(views::containsKey).map(views::get).toList();
        if (!servedViews.isEmpty() && !filter.isEmpty()) {
            remarks.add("--where has chosen among the documents that the views read, and not among those they give.");
        }
        return new OpenChoice(
                cluster.collections((db, name) -> served.contains(new Name(db, name).visible())).stream()
                        .map(source -> filtered(source, filter))
                        .toList(),
                servedViews,
                remarks);
    }

    /** Each as {@code DB.COLLECTION}, by the name that users know. */
    public List<String> names() {
        return Stream.concat(
                        collections.stream().map(each -> each.name().visible().toString()),
                        views.stream().map(ViewAt::namespace))
                .sorted()
                .toList();
    }

    /** A slip in an exception would show the very thing that was to be kept from the login. */
    private static void requireMatches(ClusterAt cluster, NameChoice choice, Set<Name> present) {
        List<String> entries = present.stream().map(Name::toString).toList();
        Stream.concat(choice.only().unmatchedIn(entries), choice.except().unmatchedIn(entries))
                .findFirst()
                .ifPresent(typed -> {
                    throw new Refused("'" + typed + "' matches nothing at "
                            + cluster.time().describe() + "; 'cutline describe --time' lists what there was");
                });
    }

    private static void addWithSources(Name name, Map<Name, ViewAt> views, Set<Name> found) {
        ViewAt view = views.get(name);
        if (found.add(name) && view != null) {
            ViewSources.of(view.options())
                    .forEach(source -> addWithSources(new Name(name.db(), source).visible(), views, found));
        }
    }

    private static LocalCollection filtered(CollectionAt source, BsonDocument filter) {
        return new LocalCollection(
                source, source.parts(), source.isTimeSeries() ? BucketFilter.of(filter, source) : filter);
    }

    private static String some(Collection<Name> names) {
        return Units.some(names.stream().map(Name::toString).toList());
    }
}
