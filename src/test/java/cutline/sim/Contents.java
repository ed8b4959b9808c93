package cutline.sim;

import cutline.past.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/** What a {@link FakeCluster} holds at one moment: some collections, and one view's definition. */
record Contents(SortedMap<Name, Stored> collections, int view) {
    static final Contents NOTHING = new Contents(new TreeMap<>(), 0);

    /** @param parts one number for each shard's documents */
    record Stored(UUID uuid, List<Integer> parts) {
        static Stored empty(UUID uuid) {
            return new Stored(uuid, List.of(0, 0));
        }

        Stored with(int shard, int documents) {
            List<Integer> changed = new ArrayList<>(parts);
            changed.set(shard, documents);
            return new Stored(uuid, changed);
        }
    }

    Optional<Stored> get(Name name) {
        return Optional.ofNullable(collections.get(name));
    }

    boolean holds(Name name, UUID uuid) {
        return get(name).filter(stored -> stored.uuid().equals(uuid)).isPresent();
    }

    Contents with(Name name, Stored stored) {
        SortedMap<Name, Stored> changed = new TreeMap<>(collections);
        changed.put(name, stored);
        return new Contents(changed, view);
    }

    Contents without(Name name) {
        SortedMap<Name, Stored> changed = new TreeMap<>(collections);
        changed.remove(name);
        return new Contents(changed, view);
    }

    Contents withView(int definition) {
        return new Contents(collections, definition);
    }

    /** What clients see, which is neither UUIDs nor staging. */
    String visible() {
        Map<Name, List<Integer>> live = new TreeMap<>();
        collections.forEach((name, stored) -> {
            if (!name.inStaging()) {
                live.put(name, stored.parts());
            }
        });
        return live + " and view " + view;
    }
}
