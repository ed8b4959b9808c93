package cutline.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Refused;
import cutline.store.StoreAddress;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StoreApprovalTest {
    private final Table table = new MemoryTable(new ManualClock());
    private final StoreAddress named = new StoreAddress("bucket", "", null);

    @Test
    void aStoreThatOnlyTheSettingsNameIsNotApproved() {
        StoreApproval approval = new StoreApproval(table, () -> true);
        assertThat(approval.allows(named)).isFalse();

        approval.beginWith(() -> Optional.of(named));

        assertThat(approval.allows(named)).isFalse();
        assertThatThrownBy(() -> approval.requireFolderOf(named)).isInstanceOf(Refused.class);
        approval.approve(named, null);
        assertThat(approval.allows(named)).isTrue();
    }

    @Test
    void aMoveThatIsCutShortLeavesTheStoreInUseApproved() {
        StoreApproval approval = new StoreApproval(table, () -> true);
        StoreAddress next = new StoreAddress("bucket", "next", null);
        approval.approve(named, next);
        assertThat(approval.allows(next)).as("it was only in the settings").isFalse();

        approval.approve(next, named);
        approval.settleOn(named);
        assertThat(approval.allows(named)).isTrue();

        approval.settleOn(next);
        assertThat(approval.allows(named)).isFalse();
        assertThat(approval.allows(next)).isTrue();
    }

    @Test
    void withoutLoginsItIsAndStaysSoOnceThereAreSome() {
        StoreApproval approval = new StoreApproval(table, () -> false);
        assertThat(approval.allows(named)).isTrue();

        approval.beginWith(() -> Optional.of(named));

        assertThat(new StoreApproval(table, () -> true).allows(named)).isTrue();
    }
}
