package cutline.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentValuesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a.b had a document with {"_id": {"n": 7}} on each of two shards | a.b had a document with ... on each of two shards
            in new words: { name: "a}nn" } (2)                              | in new words: ... (2)
            {_id: "ann"} has the field 'n' of non-numeric type              | ... has the field 'n' of non-numeric type
            too long: { name: "an                                           | too long: ...
            no record at RecordId(3c616e6e00)                               | no record at RecordId(...)
            choose --id '"ann"' or --id '7'                                 | choose --id ... or --id ...
            """)
    void aQuotedValueIsCutWhateverTheWordsAroundIt(String message, String left) {
        assertThat(DocumentValues.removeFrom(message)).isEqualTo(left);
    }

    @ParameterizedTest
    @ValueSource(strings = {"run db.adminCommand({setUserWriteBlockMode: 1})", "index {\"n\": 1}", "details={}"})
    void adviceAndDefinitionsStay(String message) {
        assertThat(DocumentValues.removeFrom(message)).isEqualTo(message);
    }

    @Test
    void aLogGetsNoValueFromALineOrAStackTrace() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        PrintStream log = DocumentValues.guarded(new PrintStream(bytes, true, StandardCharsets.UTF_8));

        log.println("cannot index { name: \"s3cret\nand s3cret\" } today");
        new IllegalStateException("outer", new IllegalArgumentException("inner { _id: \"s3cret\" }"))
                .printStackTrace(log);

        assertThat(bytes.toString(StandardCharsets.UTF_8))
                .contains("cannot index ... today", "outer", "inner ...")
                .doesNotContain("s3cret");
    }
}
