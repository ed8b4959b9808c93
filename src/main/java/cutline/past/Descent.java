package cutline.past;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import cutline.base.ClusterTime;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import cutline.past.Sighting.Event;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which collection continues which. Several commands copy a collection to a new UUID, and no oplog entry says so. The answer
 * follows from {@link Sighting}s alone, whether a live oplog, a stored log or the cluster's records gave them. Each caller
 * chooses the {@link Kind}s of copy that count for it.
 */
public final class Descent {
    /** These take the indexes along. A restore that replaces a collection defines them anew. */
    public static final Set<Kind> WITH_INDEXES =
            Sets.immutableEnumSet(EnumSet.complementOf(EnumSet.of(Kind.LOAD, Kind.CONVERT_TO_CAPPED)));

    private static final int SECONDS_TO_DROP_A_SOURCE = 2;

    private final ListMultimap<UUID, Sighting> byCollection =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();
    private final ListMultimap<Name, Sighting> byName = ArrayListMultimap.create();
    private final ListMultimap<Long, Sighting> bySecond = ArrayListMultimap.create();
    private final Map<UUID, ClusterTime> goneSince = new HashMap<>();

    /** For each collection that a rename between databases made, the drops that can be its source's. Null until it is needed. */
    private @Nullable ListMultimap<UUID, UUID> renameSources;

    public enum Kind {
        /** By a restore. */
        LOAD,
        /** Also by {@code moveCollection} and {@code unshardCollection}. */
        RESHARD,
        MOVE_PRIMARY,
        CONVERT_TO_CAPPED,
        RENAME_BETWEEN_DATABASES,
        /** The same, where another drop could be its source too. */
        LIKELY_RENAME,
        /** It has the original's indexes. A pipeline can read anything, so its documents may be any others. */
        OUT,
        /** Its creation was not seen, and it is the next to have the original's name. */
        NAMESAKE
    }

    /** @param completeAt when the original was last seen, which for a finished move is its drop */
    public record Copy(UUID original, UUID copy, Kind kind, ClusterTime completeAt) {}

    /** From all that happened after {@code start}. What was not created since was there then, under its first name. */
    public static Descent after(ClusterTime start, Collection<Sighting> sightings) {
        Descent descent = new Descent();
        sightings.stream().sorted(Sighting.BY_TIME).forEach(seen -> {
            if (seen.event() != Event.CREATED && !descent.collections().contains(seen.collection())) {
                descent.add(new Sighting(start, seen.entry(), Event.SEEN));
            }
            descent.add(seen);
        });
        return descent;
    }

    public void add(Sighting sighting) {
        byCollection.put(sighting.collection(), sighting);
        byName.put(sighting.name(), sighting);
        bySecond.put(sighting.time().seconds(), sighting);
        renameSources = null;
    }

    /** For a drop before which any copy of the collection would have been seen. */
    public void addEnd(UUID collection, ClusterTime time) {
        goneSince.merge(collection, time, ClusterTime::max);
    }

    /** In the order in which they were first added. */
    public Set<UUID> collections() {
        return Collections.unmodifiableSet(byCollection.keySet());
    }

    public Optional<Sighting> lastOf(UUID collection) {
        return byCollection.get(collection).stream().max(Sighting.BY_TIME);
    }

    public Optional<Sighting> firstOf(UUID collection) {
        return byCollection.get(collection).stream().min(Sighting.BY_TIME);
    }

    /** Empty if no drop is known. */
    public Optional<ClusterTime> endOf(UUID collection) {
        return lastOf(collection)
                .filter(last -> last.event() == Event.DROPPED)
                .map(Sighting::time)
                .or(() -> Optional.ofNullable(goneSince.get(collection)));
    }

    /** In the order of {@link #collections}. */
    public Stream<Copy> copies(Set<Kind> kinds) {
        return collections().stream().flatMap(collection -> originsOf(collection, kinds));
    }

    /** The copyings of those kinds that made {@code collection}. */
    public Stream<Copy> originsOf(UUID collection, Set<Kind> kinds) {
        return firstOf(collection).stream()
                .flatMap(first -> Stream.concat(byWorkingName(first).stream(), byTakenName(first)))
                .filter(copy -> kinds.contains(copy.kind()));
    }

    /**
     * Every collection that a rename between databases may have turned into {@code collection}, for a caller that must
     * miss none. It goes by names and times alone, so the sightings may come from different sources.
     */
    public Stream<UUID> possibleSourcesOf(UUID collection) {
        return byCollection.get(collection).stream()
                .filter(each -> Namespaces.isArriving(each.entry().name()))
                .limit(1)
                .flatMap(working -> arrivalOf(working).stream())
                .flatMap(this::dropsElsewhereAfter)
                .map(Sighting::collection);
    }

    /** Of those, the ones that have its options and went just after it, if there are any. */
    public Stream<UUID> likeliestSourcesOf(UUID collection) {
        List<UUID> alike = renameSources().get(collection);
        return alike.isEmpty() ? possibleSourcesOf(collection) : alike.stream();
    }

    /** The next one, however slow the server was, and those close behind it. */
    private Stream<Sighting> dropsElsewhereAfter(Sighting arrival) {
        Stream<Sighting> recorded = goneSince.entrySet().stream()
                .flatMap(end ->
                        lastOf(end.getKey())
                                .map(last -> new Sighting(end.getValue(), last.entry(), Event.DROPPED))
                                .stream());
        List<Sighting> drops = Stream.concat(byCollection.values().stream(), recorded)
                .filter(other -> other.event() == Event.DROPPED && other.isOfUser())
                .filter(other -> other.time().isAfter(arrival.time()))
                .filter(other -> !other.entry().db().equals(arrival.entry().db()))
                .sorted(Sighting.BY_TIME)
                .toList();
        return drops.stream()
                .takeWhile(
                        drop -> drop.time().seconds() <= drops.getFirst().time().seconds() + SECONDS_TO_DROP_A_SOURCE);
    }

    private Optional<Copy> byWorkingName(Sighting first) {
        String name = first.entry().name();
        if (Namespaces.isArriving(name)) {
            return arrivalOf(first).flatMap(this::renamedTo);
        }
        if (Namespaces.isOutput(name)) {
            return arrivalOf(first).flatMap(this::replacedBy);
        }
        Kind kind = Namespaces.isStaging(name) ? Kind.LOAD : Kind.RESHARD;
        return Namespaces.sourceOf(name).map(source -> copy(source, first, kind));
    }

    private Optional<Sighting> arrivalOf(Sighting working) {
        return byCollection.get(working.collection()).stream()
                .filter(Sighting::isOfUser)
                .min(Sighting.BY_TIME);
    }

    private Optional<Copy> replacedBy(Sighting arrival) {
        return bySecond.get(arrival.time().seconds()).stream()
                .filter(other -> other.event() == Event.REPLACED
                        && other.time().equals(arrival.time())
                        && other.name().equals(arrival.name()))
                .findAny()
                .map(replaced -> copy(replaced.collection(), arrival, Kind.OUT));
    }

    /** A rename between databases drops its source at once, and does not name it. */
    private Optional<Copy> renamedTo(Sighting arrival) {
        List<UUID> candidates = renameSources().get(arrival.collection());
        boolean isSure = candidates.size() == 1;
        return candidates.stream()
                .findFirst()
                .filter(_ -> isSure
                        || mayBeSourceOf(arrival.entry(), justAfter(arrival).getFirst()))
                .map(source -> copy(source, arrival, isSure ? Kind.RENAME_BETWEEN_DATABASES : Kind.LIKELY_RENAME));
    }

    /** From the last rename back, as a drop that alone can explain one rename is the source of no other. */
    private ListMultimap<UUID, UUID> renameSources() {
        if (renameSources == null) {
            renameSources = ArrayListMultimap.create();
            Set<UUID> taken = new HashSet<>();
            List<Sighting> arrivals = collections().stream()
                    .flatMap(collection -> arrivalByRename(collection).stream())
                    .sorted(Sighting.BY_TIME.reversed())
                    .toList();
            for (Sighting arrival : arrivals) {
                List<UUID> candidates = justAfter(arrival).stream()
                        .filter(other -> !taken.contains(other.collection()) && mayBeSourceOf(arrival.entry(), other))
                        .map(Sighting::collection)
                        .distinct()
                        .toList();
                renameSources.putAll(arrival.collection(), candidates);
                if (candidates.size() == 1) {
                    taken.addAll(candidates);
                }
            }
        }
        return renameSources;
    }

    private Optional<Sighting> arrivalByRename(UUID collection) {
        return firstOf(collection)
                .filter(first -> Namespaces.isArriving(first.entry().name()))
                .flatMap(this::arrivalOf);
    }

    private List<Sighting> justAfter(Sighting arrival) {
        return LongStream.rangeClosed(0, SECONDS_TO_DROP_A_SOURCE)
                .mapToObj(later -> bySecond.get(arrival.time().seconds() + later))
                .flatMap(List::stream)
                .filter(other -> other.time().isAfter(arrival.time()) && Objects.equals(other.group(), arrival.group()))
                .sorted(Sighting.BY_TIME)
                .toList();
    }

    private static boolean mayBeSourceOf(CatalogEntry arrived, Sighting other) {
        return other.event() == Event.DROPPED
                && other.isOfUser()
                && !other.entry().db().equals(arrived.db())
                && other.entry().options().equals(arrived.options())
                && other.entry().indexes().size() == arrived.indexes().size();
    }

    private Stream<Copy> byTakenName(Sighting first) {
        Name name = new Name(
                first.entry().db(), Namespaces.withoutConversion(first.entry().name()));
        List<Sighting> earlier = byName.get(name).stream()
                .filter(other -> other.time().isBefore(first.time()))
                .toList();
        boolean isCreation = first.event() == Event.CREATED;
        Stream<Sighting> ends = (isCreation ? earlier.stream() : lastHolders(earlier, first.time()))
                .map(Sighting::collection)
                .distinct()
                .filter(other -> !goneSince.getOrDefault(other, first.time()).isBefore(first.time()))
                .flatMap(other -> lastOf(other).stream())
                .filter(end -> end.name().equals(name));
        if (!isCreation) {
            return ends.map(end ->
                    copy(end.collection(), first, end.event() == Event.MOVING ? Kind.MOVE_PRIMARY : Kind.NAMESAKE));
        }
        // An original ends under its name once the copy is made, whereas a name that is used again is given up first.
        return ends.filter(end -> end.event() == Event.DROPPED
                        && end.time().isAfter(first.time())
                        && had(end.collection(), name, first.time()))
                .map(end -> copy(
                        end.collection(),
                        first,
                        name.equals(first.name()) ? Kind.MOVE_PRIMARY : Kind.CONVERT_TO_CAPPED));
    }

    /** The last that was seen, and any that is known to have lasted until {@code time}. */
    private Stream<Sighting> lastHolders(List<Sighting> underOneName, ClusterTime time) {
        ClusterTime latest = latestOf(underOneName.stream());
        return underOneName.stream()
                .filter(Sighting::isOfUser)
                .filter(each -> each.time().equals(latest)
                        || !goneSince
                                .getOrDefault(each.collection(), ClusterTime.MIN)
                                .isBefore(time));
    }

    private boolean had(UUID collection, Name name, ClusterTime until) {
        List<Sighting> all = byCollection.get(collection);
        ClusterTime latest = latestOf(all.stream().filter(each -> each.time().isBefore(until)));
        return all.stream()
                .anyMatch(each ->
                        each.time().equals(latest) && each.name().equals(name) && each.event() != Event.DROPPED);
    }

    private static ClusterTime latestOf(Stream<Sighting> sightings) {
        return sightings.map(Sighting::time).reduce(ClusterTime.MIN, ClusterTime::max);
    }

    private Copy copy(UUID original, Sighting copy, Kind kind) {
        return new Copy(
                original, copy.collection(), kind, lastOf(original).orElse(copy).time());
    }
}
