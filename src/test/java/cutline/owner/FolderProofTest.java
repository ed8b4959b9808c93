package cutline.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class FolderProofTest {
    private static final StoreAddress FOLDER = StoreAddress.parse("file:///backups", null);

    private final Control control = new Control(new MemoryTable(new ManualClock()), new Silence());
    private final ObjectStore shared = new MemoryStore();
    private final FolderProof onShared = new FolderProof(control, FOLDER, shared);

    @Test
    void aCopyIsFoundOutAndCanBeChosenInstead() {
        onShared.begin();
        ObjectStore copy = new MemoryStore();
        shared.list("").forEach(object -> copy.create(object.key(), shared.require(object.key())));
        FolderProof onCopy = new FolderProof(control, FOLDER, copy);

        onShared.renew();
        assertThatThrownBy(onCopy::renew).isInstanceOf(Refused.class);
        onShared.require();

        onCopy.begin();
        onCopy.renew();
        assertThatThrownBy(onShared::require).isInstanceOf(Refused.class);
    }

    @Test
    void agentsThatRaceAllPassAndLeaveOneToken() {
        Parallel.forEach(8, Collections.nCopies(500, onShared), FolderProof::renew);

        assertThat(shared.list("")).hasSize(1);
    }
}
