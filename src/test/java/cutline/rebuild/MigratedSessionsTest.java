package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.oplog.LoggedSessions;
import cutline.run.Key;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class MigratedSessionsTest {
    private static final long MIGRATION = 100;

    @Test
    void theSliceThatHoldsTheMigrationCountsHoweverLateItEnds() {
        assertThat(takenAlong(99, 700, 701)).containsExactly(99L, 700L);
    }

    @Test
    void soDoesEveryNoteOfThatSlice() {
        assertThat(takenAlong(700, 700, 701)).containsExactly(700L, 700L);
    }

    @Test
    void aSliceThatBeginsAfterTheMigrationDoesNot() {
        assertThat(takenAlong(99, MIGRATION, 101)).containsExactly(99L, MIGRATION);
    }

    /** Each note has one write, whose number is the second at which its slice ends. */
    private static List<Long> takenAlong(long... sliceEnds) {
        List<Long> numbers = new ArrayList<>();
        MigratedSessions sessions =
                new MigratedSessions(ClusterTime.of(MIGRATION, 1), write -> numbers.add(write.number()));
        for (long second : sliceEnds) {
            ClusterTime end = ClusterTime.of(second, 1);
            BsonDocument write = Records.toDocument(new LoggedSessions.LastWrite(Fields.of("id", 1), second, false));
            byte[] body = RawDocument.of(Fields.of("sessions", List.of(write))).copy();
            Key key = Key.of(new UUID(0, 4), Longs.toByteArray(end.value()));
            sessions.accept(new Version(key, end, 0, Version.Kind.INSERT, body));
        }
        return numbers;
    }
}
