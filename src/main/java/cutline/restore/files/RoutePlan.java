package cutline.restore.files;

import cutline.restore.plan.Planned;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which of one group's collections are loaded, and why. The others are written as files. The group's holder fixes it before the
 * builds, and what is refused later amends it. So a collection can go from being written to being loaded, and never back.
 */
public record RoutePlan(List<Load> loads) {
    static final RoutePlan ALL_WRITTEN = new RoutePlan(List.of());

    /**
     * @param why completes "It is loaded, as ..."
     * @param besideBuild whether they are loaded while the members build, and not after the restarts
     * @param collections by their UUIDs in the backup
     */
    public record Load(String why, boolean besideBuild, List<UUID> collections) {
        static Load afterRestarts(String why, List<Planned> collections) {
            return new Load(why, false, uuids(collections));
        }

        static Load besideBuild(String why, List<Planned> collections) {
            return new Load(why, true, uuids(collections));
        }

        private static List<UUID> uuids(List<Planned> collections) {
            return collections.stream().map(each -> each.source().uuid()).toList();
        }
    }

    RoutePlan amendedBy(List<Load> more) {
        return new RoutePlan(Stream.concat(loads.stream(), more.stream())
                .filter(load -> !load.collections().isEmpty())
                .toList());
    }

    /** The first reason that was given for each collection that is loaded. */
    Map<UUID, String> reasons() {
        Map<UUID, String> reasons = new HashMap<>();
        loads.forEach(load -> load.collections().forEach(uuid -> reasons.putIfAbsent(uuid, load.why())));
        return reasons;
    }

    List<Planned> writtenAmong(List<Planned> collections) {
        Set<UUID> loaded = reasons().keySet();
        return collections.stream()
                .filter(each -> !loaded.contains(each.source().uuid()))
                .toList();
    }

    List<Planned> loadedBesideBuildAmong(List<Planned> collections) {
        Set<UUID> early = loads.stream()
                .filter(Load::besideBuild)
                .flatMap(load -> load.collections().stream())
                .collect(Collectors.toSet());
        return collections.stream()
                .filter(each -> early.contains(each.source().uuid()))
                .toList();
    }
}
