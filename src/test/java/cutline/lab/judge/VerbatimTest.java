package cutline.lab.judge;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.OddBson;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerbatimTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {by: [{age: {$gte: 18}, ag^: {$lte: 65}}]} | {by: [{age: {$lte: 65}}]}
            {by: ['M~ller']}                           | {by: ['M\uFFFDller']}
            {by: {'M~ller': 1}}                        | {by: {'M`ller': 1}}
            """)
    void theJudgeSeesWhatTheDriverMends(String held, String mended) {
        assertThat(OddBson.parse(held)).isEqualTo(OddBson.parse(mended));
        assertThat(Verbatim.read(OddBson.parse(held)).toJson())
                .isNotEqualTo(Verbatim.read(OddBson.parse(mended)).toJson());
    }
}
