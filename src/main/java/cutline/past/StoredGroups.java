package cutline.past;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.oplog.LoggedTransaction;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.bson.BsonDocument;

/**
 * Single groups in the store, by shard name. While one shard's log stands still, no later time can be read as a cluster. It heeds no
 * withdrawal and no erasure, so only a rebuild may use it.
 */
public final class StoredGroups {
    private final Archive archive;
    private final RunReader reader;

    public StoredGroups(Archive archive) {
        this.archive = archive;
        this.reader = new RunReader(archive.store());
    }

    /** As it is now. Of the replica sets that have had the name, it is the latest. */
    public GroupView view(String shard) {
        LedgerState ledger = archive.contents();
        return ledger.groups().stream()
                .filter(group -> group.shard().equals(shard))
                .map(group -> archive.group(group, ledger))
                .max(Comparator.comparing(view -> view.log().settled()))
                .orElseThrow(() -> new Refused(Refused.Kind.TIME, "the store holds no backup of " + shard));
    }

    /** Orphans and erased documents are included. */
    public GroupAt at(String shard, ClusterTime time) {
        GroupView view = view(shard);
        if (view.coverage().baseFor(time).isEmpty()) {
            throw new Refused(Refused.Kind.TIME, "the store lacks the state of " + shard + " at " + time.describe());
        }
        return new GroupAt(reader, view.sourcesAt(time));
    }

    /** After its last entry, which is beyond the settled time if a transaction was prepared then. */
    public GroupAt atLastEntry(GroupView lost) {
        ClusterTime last = Objects.requireNonNull(lost.log().position()).time();
        Base base = lost.coverage().baseFor(lost.log().settled()).orElseThrow();
        return new GroupAt(reader, lost.sources(base, last));
    }

    /** Visits the changes or {@link cutline.oplog.LogNotes} in {@code range} that the shard logged after {@code after}, and perhaps some before. */
    public void notes(String shard, KeyRange range, ClusterTime after, Consumer<Version> visitor) {
        GroupView view = view(shard);
        try (Cursor<Version> notes =
                reader.scan(view.logRuns(after, view.log().readThrough()).in(range), range)) {
            notes.forEachRemaining(visitor);
        }
    }

    /** The ids of the transactions that the shard's log has as committed after {@code after}, each with its time. */
    public Map<Long, ClusterTime> commitsAfter(String shard, ClusterTime after) {
        Map<Long, ClusterTime> commits = new HashMap<>();
        notes(shard, LoggedTransaction.range(after, ClusterTime.MAX.previous()), after, note -> {
            LoggedTransaction logged = LoggedTransaction.of(List.of(note));
            commits.put(logged.id(), logged.time());
        });
        return commits;
    }

    /** Visits the documents of one of the server's own tables, if {@code group} has it. */
    public static void scan(GroupAt group, String namespace, Consumer<RawDocument> visitor) {
        for (CatalogEntry entry : group.catalog()) {
            if (entry.namespace().equals(namespace)) {
                try (Cursor<Folded> documents = group.documents(KeyRange.of(entry.uuid()))) {
                    documents.forEachRemaining(document -> visitor.accept(RawDocument.of(document.bytes())));
                }
            }
        }
    }

    public static List<BsonDocument> table(GroupAt group, String namespace) {
        List<BsonDocument> documents = new ArrayList<>();
        scan(group, namespace, document -> documents.add(document.decode()));
        return documents;
    }
}
