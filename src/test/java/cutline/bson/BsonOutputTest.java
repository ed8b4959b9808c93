package cutline.bson;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BsonOutputTest {
    @Test
    void bytesThatFilledItExactlyOutlastItsNextUse() {
        BsonOutput out = new BsonOutput(1);
        out.put(1);
        byte[] first = out.toBytes();

        out.clear();
        out.put(2);

        assertThat(first).containsExactly(1);
        assertThat(out.toBytes()).containsExactly(2);
    }
}
