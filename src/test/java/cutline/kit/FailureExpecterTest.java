package cutline.kit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class FailureExpecterTest {
    @Test
    @ExpectedFailure("An example, and no bug")
    void aMarkedTestThatFailsIsGreen() {
        assertThat("wrong").isEqualTo("right");
    }

    @Test
    void oneThatPassesIsRed() {
        assertThatThrownBy(() -> FailureExpecter.expect("a mended bug", () -> null))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("a mended bug");
    }

    @Test
    void oneThatBreaksIsRed() {
        RuntimeException broken = new IllegalStateException();

        assertThatThrownBy(() -> FailureExpecter.expect("a bug", () -> {
                    throw broken;
                }))
                .isSameAs(broken);
    }
}
