package cutline.bson;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.bson.BsonInt32;
import org.bson.BsonType;
import org.junit.jupiter.api.Test;

class NameCheckTest {
    private final NameCheck check = new NameCheck();

    @Test
    void itPassesJustTheDocumentsThatThePlainRulesPass() {
        RandomDocuments documents = new RandomDocuments(new Random(1));
        Set<Boolean> verdicts = new HashSet<>();
        for (int i = 0; i < 20_000; i++) {
            byte[] document = documents.document(new BsonInt32(i));
            boolean regular = isRegular(RawDocument.of(document), false);
            verdicts.add(regular);
            assertThat(check.passes(document, 0, document.length)).isEqualTo(regular);
        }
        assertThat(verdicts).hasSize(2);
    }

    @Test
    void whatIsNoDocumentFails() {
        assertThat(check.passes(new byte[] {1, 2, 3}, 0, 3)).isFalse();
        assertThat(check.passes(new byte[] {8, 0, 0, 0, 99, 'a', 0, 0}, 0, 8)).isFalse();
    }

    private static boolean isRegular(RawDocument container, boolean isArray) {
        Set<String> names = new HashSet<>();
        for (Field field : container) {
            if ((isArray && !field.name().equals(Integer.toString(names.size())))
                    || !names.add(field.name())
                    || (field.type().isContainer() && !isRegular(field.document(), field.type() == BsonType.ARRAY))) {
                return false;
            }
        }
        return true;
    }
}
