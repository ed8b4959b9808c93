package cutline.wiredtiger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableConfigTest {
    private static final String RECORDS = "allocation_size=4KB,app_metadata=(formatVersion=1),block_compressor=snappy,"
            + "collator=,encryption=(keyid=,name=),format=btree,key_format=q,log=(enabled=false),value_format=u";

    @Test
    void replacingOneValueKeepsEveryOther() {
        Random random = new Random(1);
        for (int i = 0; i < 2000; i++) {
            Map<String, String> settings = randomSettings(random, 3);
            TableConfig config = TableConfig.parse(text(settings));
            assertThat(config.names()).containsExactlyElementsOf(settings.keySet());
            settings.forEach(
                    (name, value) -> assertThat(config.value(name)).isEqualTo(value.replaceAll("^\"|\"$", "")));

            String name = "s" + random.nextInt(settings.size());
            settings.put(name, randomValue(random, 2));
            assertThat(config.with(name, settings.get(name))).hasToString(text(settings));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a=(b=1", "a=b)", "a=\"b", "a=\"b\\\""})
    void bracketsAndQuotesMustPairUp(String text) {
        assertThatThrownBy(() -> TableConfig.parse(text)).isInstanceOf(IllegalArgumentException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "allocation_size=8KB", "app_metadata=(formatVersion=2)", "block_compressor=zlib", "collator=other",
                "encryption=(name=AES256-CBC)", "key_format=r", "value_format=S", "type=lsm"
            })
    void aTableThatWeCannotWriteIsRefusedByItsSetting(String setting) {
        assertThat(TableConfig.parse(RECORDS).whyNotRecords()).isEmpty();
        assertThat(TableConfig.parse(RECORDS + "," + setting).whyNotRecords().orElseThrow())
                .contains(setting);
    }

    private static Map<String, String> randomSettings(Random random, int depth) {
        Map<String, String> settings = new LinkedHashMap<>();
        for (int i = random.nextInt(5); i >= 0; i--) {
            settings.put("s" + i, randomValue(random, depth));
        }
        return settings;
    }

    private static String randomValue(Random random, int depth) {
        List<String> plain = List.of("", "4KB", "-11", "\"\"", "\"a,s0=(\"", "\"\\\",)\"", "(1,0)", "[]");
        return depth > 0 && random.nextBoolean()
                ? "(" + text(randomSettings(random, depth - 1)) + ")"
                : plain.get(random.nextInt(plain.size()));
    }

    private static String text(Map<String, String> settings) {
        return settings.entrySet().stream()
                .map(each -> each.getKey() + "=" + each.getValue())
                .collect(Collectors.joining(","));
    }
}
