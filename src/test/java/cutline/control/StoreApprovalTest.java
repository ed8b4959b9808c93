package cutline.control;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.ExpectedFailure;
import cutline.store.StoreAddress;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StoreApprovalTest {
    @Test
    @ExpectedFailure("Before the first agent starts, an operator login can choose the store")
    void aStoreThatOnlyTheSettingsNameIsNotApproved() {
        StoreApproval approval = new StoreApproval(new MemoryTable(new ManualClock()));
        StoreAddress operators = new StoreAddress("bucket", "", null);

        approval.beginWith(() -> Optional.of(operators));

        assertThat(approval.allows(operators)).isFalse();
    }
}
