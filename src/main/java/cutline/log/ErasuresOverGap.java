package cutline.log;

import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.Erasure;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.bson.Fields;
import cutline.fold.Unfoldable;
import cutline.mongo.FilterJudge;
import cutline.mongo.MemberOplog;
import cutline.mongo.Server;
import cutline.past.GroupAt;
import cutline.store.MissingObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.bson.BsonDocument;

/**
 * An erasure has the names, UUIDs and spellings that the store knew when it was made. Entries that come late may know others, and
 * would then show its documents. So a gap under an erasure is filled only if it can hold none.
 */
final class ErasuresOverGap {
    private static final BsonDocument EXISTS = Fields.of("$exists", true);
    private static final BsonDocument RENAME = Fields.of("op", "c", "o.renameCollection", EXISTS);
    private static final BsonDocument COLLATED_CREATE = Fields.of(
            "op", "c", "$or", List.of(Fields.of("o.collation", EXISTS), Fields.of("o.applyOps.o.collation", EXISTS)));

    private final Archive archive;
    private final Group group;

    /** Each turn asks, and a search reads the whole gap. */
    private final Set<Cleared> cleared = new HashSet<>();

    private record Cleared(long epoch, Erasure erasure) {}

    ErasuresOverGap(Archive archive, Group group) {
        this.archive = archive;
        this.group = group;
    }

    /** Throws {@link Gap} if the rest of {@code awaited}, which {@code member} holds, could show an erased document. */
    void requireNoneShown(AwaitedEntries awaited, Server member) {
        Epoch epoch = awaited.epoch();
        List<Erasure> erasures = archive.erasures().from(epoch.settled()).stream()
                .filter(erasure -> !cleared.contains(new Cleared(epoch.number(), erasure)))
                .toList();
        if (erasures.isEmpty()) {
            return;
        }
        if (mayHold(member, awaited, RENAME)) {
            throw new Gap("it has a rename, and so may hold erased documents under another name");
        }
        List<Erasure> spelled = erasures.stream()
                .filter(erasure -> erasure.ids().stream()
                        .anyMatch(id -> FilterJudge.hasSpellings(Objects.requireNonNull(id.get("_id")))))
                .toList();
        if (!spelled.isEmpty()
                && (mayBeCollated(spelled, epoch.settled()) || mayHold(member, awaited, COLLATED_CREATE))) {
            throw new Gap("under a collation, it may hold erased documents in another spelling");
        }
        erasures.forEach(erasure -> cleared.add(new Cleared(epoch.number(), erasure)));
    }

    private static boolean mayHold(Server member, AwaitedEntries awaited, BsonDocument match) {
        List<byte[]> found = new ArrayList<>();
        return !MemberOplog.of(member).with("limit", 1).search(awaited.times(), match, List.of(), found::add)
                || !found.isEmpty();
    }

    private boolean mayBeCollated(List<Erasure> erasures, ClusterTime time) {
        GroupView stored = archive.group(group, archive.contents());
        try {
            return stored.coverage().baseFor(time).isEmpty()
                    || new GroupAt(archive.store(), stored.sourcesAt(time))
                            .catalog().stream()
                                    .filter(entry -> FilterJudge.hasCollation(entry.options()))
                                    .anyMatch(entry -> erasures.stream()
                                            .anyMatch(erasure -> erasure.concerns(entry.namespace(), entry.uuid())));
        } catch (Damaged | MissingObject | Unfoldable unreadable) {
            return true;
        }
    }
}
