package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RequiredJobsTest {
    /** It would misread an undo's conflicts, leave an erased id in them, and drop {@code --protect}. */
    @Test
    void theLastReleasesCommandFindsNoSupportForWhatItWouldDoWrongly() {
        assertThat(RequiredJobs.SUPPORTED).isNotEmpty().doesNotContain("undo", "lasting erasures", "backup rules");
    }
}
