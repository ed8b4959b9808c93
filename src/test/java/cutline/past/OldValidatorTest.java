package cutline.past;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.base.Lossless;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.kit.OddBson;
import cutline.store.Fixture;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** A real store in which release 0.1.0 backed up a collection whose validator names one field twice. */
class OldValidatorTest {
    @Test
    @ExpectedFailure("Release 0.1.0 stored a validator with a repeated field wrongly")
    void itIsReadAsTheServerHeldIt() {
        BsonDocument validator = Given.value(() -> {
            Archive archive = new Archive(Fixture.named("0.1.0-repeated-field").open());
            return ClusterAt.of(
                            archive.view(),
                            archive.contents().lastDone().orElseThrow().time())
                    .collection("defined", "adults")
                    .orElseThrow()
                    .options()
                    .getDocument("validator");
        });

        assertThat(Lossless.encode(validator))
                .as(validator.toJson())
                .isEqualTo(OddBson.bytes("{age: {$gte: 18}, ag^: {$lte: 65}}"));
    }
}
