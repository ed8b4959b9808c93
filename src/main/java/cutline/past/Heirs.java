package cutline.past;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.graph.Traverser;
import cutline.base.ClusterTime;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** What had become of collections by one time, from the stored log: under which names and UUIDs they went on with their indexes. */
public final class Heirs {
    private final ClusterAt past;
    private final List<Sighting> sightings;
    private final ListMultimap<UUID, UUID> copies = ArrayListMultimap.create();

    /** It looks back to {@code since}, or as far as the store does. */
    public Heirs(ClusterAt past, ClusterTime since) {
        this.past = past;
        this.sightings = past.sightingsSince(since).sorted(Sighting.BY_TIME).toList();
        Descent descent = new Descent();
        sightings.forEach(descent::add);
        descent.copies(Descent.WITH_INDEXES).forEach(copy -> copies.put(copy.original(), copy.copy()));
    }

    /** Two while a copy stands beside its original. Where the log shows none, it is whatever has the collection's last name. */
    public List<UUID> of(UUID collection, Name known) {
        Set<UUID> line =
                ImmutableSet.copyOf(Traverser.<UUID>forGraph(copies::get).breadthFirst(collection));
        List<Name> names = Stream.concat(
                        Stream.of(known),
                        sightings.stream()
                                .filter(seen -> seen.isOfUser() && line.contains(seen.collection()))
                                .map(Sighting::name))
                .toList();
        List<UUID> shown = names.stream()
                .distinct()
                .flatMap(name -> holderOf(name).stream())
                .filter(line::contains)
                .toList();
        return shown.isEmpty() ? List.of(holderOf(names.getLast()).orElse(collection)) : shown;
    }

    private Optional<UUID> holderOf(Name name) {
        return past.collection(name.db(), name.collection()).map(CollectionAt::uuid);
    }
}
