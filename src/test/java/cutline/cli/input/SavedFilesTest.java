package cutline.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedFilesTest {
    @TempDir
    Path folder;

    @Test
    void aByteOrderMarkIsNoPartOfASecret() throws IOException {
        Path marked = Files.writeString(folder.resolve("marked"), "\uFEFFpässword");
        Path plain = Files.writeString(folder.resolve("plain"), "pässword");

        assertThat(SavedFiles.text("--password-file", marked)).isEqualTo("pässword");
        assertThat(SavedFiles.bytes("--key-file", marked))
                .isEqualTo(SavedFiles.bytes("--key-file", plain))
                .isEqualTo(Files.readAllBytes(plain));
    }

    @Test
    void anotherEncodingIsRefusedByName() throws IOException {
        Path wide = Files.writeString(folder.resolve("wide"), "password", StandardCharsets.UTF_16);

        assertThatThrownBy(() -> SavedFiles.text("--password-file", wide))
                .isInstanceOf(WrongUsage.class)
                .hasMessageContainingAll("--password-file", "UTF-8");
    }
}
