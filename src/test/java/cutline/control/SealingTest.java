package cutline.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.DocumentValues;
import cutline.base.Failure;
import cutline.bson.Fields;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

final class SealingTest {
    private final Sealing.Keyset key = Sealing.Keyset.newPrivate();
    private final Sealing sealing = new Sealing(key::publicPart, () -> key);

    @Test
    void aRefusalShowsItsIdsOnlyOnceOpened() {
        String refusal = "choose " + DocumentValues.idOption("\"o'brien@shop\"") + " or "
                + DocumentValues.idOption("{\"$oid\": 7}");
        String hidden = sealing.sealIdsIn(refusal);

        assertThat(hidden).startsWith("choose --id").doesNotContain("@shop", "$oid");
        assertThat(sealing.openIdsIn(hidden)).isEqualTo(refusal);
        assertThat(DocumentValues.removeFrom(hidden)).isEqualTo("choose --id ... or --id ...");
    }

    @Test
    void sealingNeedsOnlyThePublicKeyAndNoOtherKeyOpens() {
        Sealing stranger = new Sealing(key::publicPart, Sealing.Keyset::newPrivate);
        BsonDocument hidden = stranger.seal(Fields.of("_id", 7L));

        assertThat(sealing.open(hidden)).isEqualTo(Fields.of("_id", 7L));
        assertThatThrownBy(() -> stranger.open(hidden)).isInstanceOf(Failure.class);
    }
}
