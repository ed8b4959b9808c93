package cutline.filebuild;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.index.KeyServer;
import cutline.kit.OddBson;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class MultikeyWitnessesTest {
    @Test
    void anIndexIsUnprovenOnceAServerHasRefusedItsWitness() {
        BsonDocument spec = BsonDocument.parse("{v: 2, name: 'flat', key: {at: '2d'}}");
        MultikeyWitnesses witnesses = new MultikeyWitnesses(List.of(spec), KeyServer.NONE);

        witnesses.addAll(List.of(OddBson.bytes("{_id: 1, at: [[1, 1], [2, 2]]}")));

        assertThat(witnesses.unproven()).containsExactly(0);
    }
}
