package cutline.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterKeysTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ab+/\ncd==\n",
                "- ab+/cd==\n",
                "---\n# since May\n- ab+/\n  cd==\n- efghij\n",
                "- |-\n  ab+/\n  cd==\n- efghij",
                "[\"ab+/cd==\", 'efghij']"
            })
    void takesTheFirstKeyOfEveryForm(String file) {
        assertThat(ClusterKeys.first(file)).isEqualTo("ab+/cd==");
    }

    @Test
    void refusesAFileWithoutOne() {
        assertThatThrownBy(() -> ClusterKeys.first("# none\n")).isInstanceOf(WrongUsage.class);
    }
}
