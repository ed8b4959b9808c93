package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Records;
import cutline.store.Fixture;
import java.io.IOException;
import java.nio.file.Files;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

final class UndoStateTest {
    /** Release 0.2.0 left it in a replica set's control tables. Later undos read such rows. */
    @Test
    void theRowOfAnEarlierReleaseOpensWhole() throws IOException {
        BsonDocument row = BsonDocument.parse(
                Files.readString(Fixture.named("0.2.0-undo-row.json").folder()));

        UndoState state = Records.fromDocument(row, UndoState.class);

        assertThat(state.isOvertaken()).isFalse();
        assertThat(Records.toDocument(state)).isEqualTo(row);
    }
}
