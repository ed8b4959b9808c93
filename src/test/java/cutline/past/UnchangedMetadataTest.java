package cutline.past;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.fold.Folded;
import cutline.store.ForwardingStore;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reader of catalogs passes over the log that came after their last change. */
class UnchangedMetadataTest {
    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);
    private final ModelGroup group = new ModelGroup(archive, PLAIN, new Random(1), 20);
    private ClusterTime beforeRename;

    @BeforeEach
    void renameAndWriteOn() {
        group.done("first", group.copy("first", 1));
        group.advance(10, 30);
        beforeRename = group.now();
        group.rename("db.c", "db.d");
        group.advance(10, 30);
        group.noteMetadataChanged(beforeRename.next());
    }

    @Test
    void eachTimeHasItsOwnCatalog() {
        assertThat(names(at(beforeRename))).containsExactly("c");
        assertThat(names(at(beforeRename.next()))).containsExactly("d");
        assertThat(names(at(group.now()).reusingCatalogsOf(at(beforeRename).withCatalogsRead())))
                .containsExactly("d");
    }

    @Test
    void onlyDocumentsNeedTheLaterLinks() {
        new Compactor(archive, PLAIN, 1).settle();
        group.advance(10, 30);
        String link = archive.log("g").linkKey(archive.log("g").tail().index());
        group.noteMetadataChanged(beforeRename.next());
        Set<String> read = ConcurrentHashMap.newKeySet();
        Archive watched = new Archive(new ForwardingStore(store) {
            @Override
            public Optional<byte[]> get(String key) {
                read.add(key);
                return super.get(key);
            }
        });

        ClusterAt now = ClusterAt.of(watched.view(), group.now());
        CollectionAt renamed = now.collection("db", "d").orElseThrow();
        assertThat(read).doesNotContain(link);

        assertThat(now.documents(renamed, renamed.parts().getFirst()).toList())
                .extracting(Folded::bytes)
                .containsExactlyElementsOf(group.snapshot().documents().values());
        assertThat(read).contains(link);
    }

    @Test
    void aCatalogThatHasNotChangedIsNotReadAgain() {
        ClusterAt earlier = at(beforeRename.next()).withCatalogsRead();
        ClusterAt later = at(group.now()).reusingCatalogsOf(earlier);
        store.list("groups/").forEach(object -> store.delete(object.key()));

        assertThat(names(later)).containsExactly("d");
    }

    @Test
    void aLinkThatDoesNotSayCountsAsAChange() {
        ClusterAt earlier = at(group.now()).withCatalogsRead();
        group.rename("db.d", "db.e");

        assertThat(names(at(group.now()).reusingCatalogsOf(earlier))).containsExactly("e");
    }

    private ClusterAt at(ClusterTime time) {
        return ClusterAt.of(archive.view(), time);
    }

    private static List<String> names(ClusterAt cluster) {
        return cluster.collections().stream().map(CollectionAt::name).toList();
    }
}
