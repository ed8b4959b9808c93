package cutline.open;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Erasure;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.local.LocalCollection;
import cutline.local.StoredPast;
import cutline.local.Twins;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Scope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** Follows what {@code forget} and {@code withdraw} record after the restore has begun. For one thread. */
final class Revocations {
    private static final int IDS_IN_COMMAND = 1000;

    private final Archive archive;
    private final ClusterTime time;
    private final Scope asked;
    private final OpenChoice chosen;
    private final Set<Erasure> heeded;

    Revocations(Archive archive, StoredPast past, Scope asked, OpenChoice chosen) {
        this.archive = archive;
        this.time = past.time();
        this.asked = asked;
        this.chosen = chosen;
        this.heeded = new HashSet<>(past.erasures());
    }

    /** A time that has only expired may still be served. */
    void requireNotWithdrawn() {
        ArchiveView view = archive.viewOnDemand();
        if (view.withdrawnOnRecord().stream().anyMatch(withdrawal -> withdrawal.contains(time))) {
            List<String> names = chosen.names();
            view.aboutPart(withdrawal -> asked.reads(withdrawal) || withdrawal.concerns(names))
                    .amidPartialRestores()
                    .groupsAt(time);
        }
    }

    /** Returns how many documents it has deleted from the server. */
    long deleteNewlyErased(Hosts hosts, List<Twins> twins) {
        List<Erasure> fresh = archive.erasures().from(time).stream()
                .filter(erasure -> !heeded.contains(erasure))
                .toList();
        long deleted = 0;
        for (LocalCollection collection : chosen.collections()) {
            ErasedDocuments gone = ErasedDocuments.among(
                    fresh, collection.source().namespace(), collection.source().uuid(), time, time);
            Stream<Name> apart = twins.stream()
                    .filter(some -> some.collection().equals(collection.name()))
                    .map(Twins::keptIn);
            for (Name name : Stream.concat(Stream.of(collection.name()), apart).toList()) {
                for (List<BsonDocument> ids : Lists.partition(gone.ids(), IDS_IN_COMMAND)) {
                    deleted += delete(hosts, name, ids, gone);
                }
            }
        }
        heeded.addAll(fresh);
        return deleted;
    }

    private static long delete(Hosts hosts, Name name, List<BsonDocument> ids, ErasedDocuments gone) {
        // Under a collation, the server also finds other spellings of an id.
        List<byte[]> held = new ArrayList<>();
        BsonDocument asked =
                withIdAmong(Lists.transform(ids, id -> RawDocument.of(id).copy()));
        hosts.leading().scan(name.db(), Fields.of("find", name.collection(), "filter", asked), document -> {
            if (gone.contains(RawDocument.of(document))) {
                held.add(Ids.only(document));
            }
        });
        if (!held.isEmpty()) {
            BsonDocument all = Fields.of("q", withIdAmong(held), "limit", 0);
            hosts.leading().change(name.db(), Fields.of("delete", name.collection(), "deletes", List.of(all)));
        }
        return held.size();
    }

    private static BsonDocument withIdAmong(List<byte[]> documents) {
        return Fields.of("_id", Ids.among(documents));
    }
}
