package cutline.selfcheck;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.fold.CatalogEntry;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.LargeDocuments;
import cutline.run.RunRef;
import cutline.run.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Works out since when some documents have been wrong. A document is in doubt from its last whole version on. While the
 * member still has the snapshots, they narrow that down to the write that did it.
 */
final class Onset {
    private static final int MOST_PROBES = 12;

    /** Besides the writes, for one that the log left out. A member keeps snapshots for five minutes. */
    private static final List<Integer> SECONDS_BACK = List.of(10, 60, 240);

    private final Moment moment;
    private final MemberSnapshot member;
    private final CatalogEntry collection;
    private final Map<Key, byte[]> wrong;

    Onset(Moment moment, MemberSnapshot member, CatalogEntry collection, Map<Key, byte[]> wrong) {
        this.moment = moment;
        this.member = member;
        this.collection = collection;
        this.wrong = wrong;
    }

    ClusterTime lastGoodTime() {
        NavigableSet<ClusterTime> probes = new TreeSet<>();
        ClusterTime good =
                beforeLastWholeVersions(moment, wrong.keySet().stream().sorted().toList(), probes);
        SECONDS_BACK.forEach(back -> probes.add(ClusterTime.of(moment.time().seconds() - back, 0)));

        // Once they are all right at some time, they are taken to have been so until then.
        List<ClusterTime> times = List.copyOf(probes.tailSet(good, false));
        for (int low = 0, high = times.size() - 1, tries = 0; low <= high && tries < MOST_PROBES; tries++) {
            int middle = (low + high) / 2;
            Optional<Boolean> right = wereRightAt(times.get(middle));
            good = right.orElse(false) ? times.get(middle) : good;
            // No answer means that the time is too old.
            if (right.orElse(true)) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return good;
    }

    /** Adds to {@code beforeWrites} the time before each recent write. An image may be as wrong as what it was made from. */
    static ClusterTime beforeLastWholeVersions(Moment moment, List<Key> keys, NavigableSet<ClusterTime> beforeWrites) {
        ClusterTime oldestSnapshot = ClusterTime.of(moment.time().seconds() - 2L * SECONDS_BACK.getLast(), 0);
        Map<Key, ClusterTime> lastWhole = new HashMap<>();
        List<RunRef> runs = moment.sources().log().around(keys);
        LargeDocuments.runInTurnIf(LargeDocuments.areIn(runs), () -> {}, () -> {
            try (Cursor<Version> versions = moment.reader().lookup(runs, keys)) {
                versions.filter(version ->
                                version.time().isAfter(moment.sources().from())
                                        && !version.time().isAfter(moment.time()))
                        .forEachRemaining(version -> {
                            if (version.kind() != Version.Kind.DIFF && version.kind() != Version.Kind.DDL) {
                                lastWhole.put(version.key(), version.time());
                            }
                            if (version.time().isAfter(oldestSnapshot) && beforeWrites.size() < 1 << MOST_PROBES) {
                                beforeWrites.add(version.time().previous());
                            }
                        });
            }
        });
        return keys.stream()
                .map(key -> lastWhole.getOrDefault(key, moment.lastCopy()).previous())
                .reduce(moment.time().previous(), ClusterTime::min);
    }

    private Optional<Boolean> wereRightAt(ClusterTime time) {
        try {
            return moment.earlier(time)
                    .map(then -> new DocumentComparison(
                                    then.state(), new MemberSnapshot(member.server(), time), collection)
                            .ofIds(List.copyOf(wrong.values()))
                            .isEmpty());
        } catch (MongoException _) {
            return Optional.empty();
        }
    }
}
