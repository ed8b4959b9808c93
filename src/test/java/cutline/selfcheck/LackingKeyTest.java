package cutline.selfcheck;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.control.ManualClock;
import cutline.store.MemoryStore;
import cutline.store.RotatedKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks of an agent whose host has missed a rotation, while the newest records are still under the old key. */
class LackingKeyTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSoundObjectUnderAKeyThatThisHostLacksWithdrawsNothing(boolean isManifest, @TempDir Path folder)
            throws IOException {
        RotatedKeys keys = RotatedKeys.over(new MemoryStore(), folder);
        Archive archive = new Archive(keys.behind());
        ModelGroup group = new ModelGroup(archive, PLAIN, new Random(1), 20);
        Base base = group.copy("first", 2);
        group.done("first", base);
        GroupView view = archive.view().groups().getFirst();
        String object = isManifest
                ? base.manifest()
                : view.runsOf(base.manifest()).getFirst().object();
        keys.sealWithNewKey(object);
        Charge charge = Charge.of(archive, PLAIN, new ManualClock());
        StorePass pass = new StorePass(keys.behind(), Compactor.WEEK, _ -> {}, suspect -> fail(suspect));

        assertThatThrownBy(() -> new DamageSearch(archive, PLAIN, new ManualClock()).among(Set.of(object)))
                .hasMessageContainingAll("wrong key", "behind.json");
        assertThatThrownBy(() -> pass.step(charge, _ -> true, StorePass.beginning(group.now())))
                .hasMessageContainingAll("wrong key", "behind.json");
        assertThat(archive.withdrawals().read()).isEmpty();
    }
}
