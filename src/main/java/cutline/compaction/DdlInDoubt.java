package cutline.compaction;

import com.google.common.collect.Sets;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.KeptBackup;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Unfoldable;
import cutline.oplog.Namespaces;
import cutline.past.GroupAt;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.bson.BsonDocument;

/**
 * What it costs a backup to lack a shard's table of DDL commands. A database needs no such table if every group had it just as they
 * had it once those commands had ended.
 */
record DdlInDoubt(ArchiveView view, RunReader reader, KeptBackup backup) {
    private static final Set<String> ROUTING = Set.of("config.databases", "config.collections");

    private record Fact(String db, Object what) {}

    /** The other databases. Empty if that cannot be told. */
    Optional<List<String>> databasesChangedBy(ClusterTime ended) {
        Set<String> changed = new TreeSet<>();
        try {
            for (Group group : backup.groups()) {
                Sets.symmetricDifference(factsOf(group, backup.time()), factsOf(group, ended))
                        .forEach(fact -> changed.add(fact.db()));
            }
        } catch (Refused | Unfoldable unknown) {
            return Optional.empty();
        }
        return Optional.of(changed.stream().filter(Namespaces::isUserDatabase).toList());
    }

    private Set<Fact> factsOf(Group group, ClusterTime time) {
        GroupAt state = new GroupAt(reader, view.group(group.id()).orElseThrow().sourcesAt(time));
        Set<Fact> facts = new HashSet<>();
        for (CatalogEntry entry : state.catalog()) {
            facts.add(new Fact(entry.db(), List.of(entry.name(), entry.uuid())));
            if (group.leads() && ROUTING.contains(entry.namespace())) {
                state.documents(KeyRange.of(entry.uuid())).toList().forEach(stored -> {
                    BsonDocument row = RawDocument.of(stored.bytes()).decode();
                    facts.add(new Fact(row.getString("_id").getValue().replaceFirst("(?s)\\..*", ""), row));
                });
            }
        }
        return facts;
    }
}
