package cutline.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Sources;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup;
import cutline.inspect.ObjectCheck.Damage;
import cutline.run.RunRef;
import cutline.store.MemoryStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ObjectCheckTest {
    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);

    @Test
    void aDamagedRunIsBlamedForExactlyTheTimesThatReadIt() {
        Map<String, List<ClusterTime>> readers = new HashMap<>();
        List<ClusterTime> times = storeSomeHours();
        ArchiveView view = archive.view();
        assertThat(view.groups().getFirst().bases()).hasSizeGreaterThan(1);
        assertThat(check()).isEmpty();
        for (ClusterTime time : times) {
            Sources sources = view.groups().getFirst().sourcesAt(time);
            Stream.concat(sources.base().all().stream(), sources.log().all().stream())
                    .map(RunRef::object)
                    .forEach(object -> readers.computeIfAbsent(object, _ -> new ArrayList<>())
                            .add(time));
        }
        readers.forEach((object, expected) -> {
            byte[] sound = store.require(object);
            byte[] flipped = sound.clone();
            flipped[flipped.length / 2] ^= 1;
            store.overwrite(object, flipped);
            List<Damage> found = check();
            assertThat(found).extracting(Damage::object).containsExactly(object);
            assertThat(times.stream()
                            .filter(time -> found.getFirst().times().stream().anyMatch(span -> span.contains(time))))
                    .as(object)
                    .isEqualTo(expected);
            store.overwrite(object, sound);
        });
    }

    @Test
    void aMissingManifestIsNamed() {
        storeSomeHours();
        String manifest = archive.view().groups().getFirst().bases().getFirst().manifest();
        store.delete(manifest);
        assertThat(check()).extracting(Damage::object).containsExactly(manifest);
    }

    private List<ClusterTime> storeSomeHours() {
        return new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 100).storeSomeHours();
    }

    private List<Damage> check() {
        ArchiveView view = archive.view();
        return new ObjectCheck((_, _) -> {}).check(view, view.window().spans());
    }
}
