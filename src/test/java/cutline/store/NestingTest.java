package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Refused;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NestingTest {
    @ParameterizedTest
    @CsvSource({
        "s3://b/p, s3://b/p/kept",
        "s3://b, s3://b/groups/second",
        "s3://b/p, s3://b/p/copy/fence",
        "gs://bucket/p, gs://bucket/p/ledger",
        "az://container, az://container/spares",
        "file:///srv/p, file:///srv/p/erased/"
    })
    void neitherMayLieInAFolderOfTheOther(String outer, String inner) {
        assertRefused(inner, outer);
        assertRefused(outer, inner);
    }

    @Test
    void everyFolderOfTheLayoutIsTaken() throws IOException {
        String layout = Files.readString(Path.of("docs/format.md")).split("## Layout|## Documents", -1)[1];
        List<String> folders = Pattern.compile("(?m)^\\| `((?:copy/)?[a-z-]+)[/`]")
                .matcher(layout)
                .results()
                .map(row -> row.group(1))
                .toList();

        assertThat(folders).contains("encryption", "ledger", "copy/fence");
        folders.forEach(folder -> assertRefused("s3://b/p/" + folder, "s3://b/p"));
    }

    @Test
    void aCopyWouldWriteItsFenceIntoAStoreCalledCopy() {
        assertRefused("s3://b/p", "s3://b/p/copy");
    }

    @ParameterizedTest
    @CsvSource({
        "s3://b/p2, s3://b/p",
        "s3://b/pkept, s3://b/p",
        "s3://b/p/offsite, s3://b/p",
        "s3://b/p/copy, s3://b/p",
        "s3://b/p/kept2, s3://b/p",
        "s3://b/p/offsite/kept, s3://b/p",
        "s3://b, s3://b/p",
        "s3://c/p/kept, s3://b/p",
        "s3://b/p, s3://b/p"
    })
    void otherPlacesShareNoKey(String chosen, String other) {
        assertThatCode(() -> Nesting.requireNoClash(at(chosen), at(other))).doesNotThrowAnyException();
    }

    @Test
    void norDoesAnotherServer() {
        assertThatCode(() -> Nesting.requireNoClash(
                        StoreAddress.parse("s3://b/p/kept", "127.0.0.1:1"),
                        StoreAddress.parse("s3://b/p", "127.0.0.1:2")))
                .doesNotThrowAnyException();
    }

    private static void assertRefused(String chosen, String other) {
        assertThatThrownBy(() -> Nesting.requireNoClash(at(chosen), at(other)), chosen)
                .isInstanceOf(Refused.class)
                .hasMessageContaining("lies inside");
    }

    private static StoreAddress at(String url) {
        return StoreAddress.parse(url, url.startsWith("file:") ? null : "127.0.0.1:1");
    }
}
