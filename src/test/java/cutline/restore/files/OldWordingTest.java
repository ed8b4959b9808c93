package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Withdrawal;
import cutline.base.Io;
import cutline.base.Records;
import cutline.control.AgentInfo;
import cutline.control.FailedAttempts;
import cutline.store.Fixture;
import java.nio.file.Files;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.junit.jupiter.api.Test;

/** Release 0.3.1 wrote these records, whose causes are only in their sentences. */
class OldWordingTest {
    private static final BsonDocument OLD = BsonDocument.parse(
            Io.get(() -> Files.readString(Fixture.named("0.3.1-causes.json").folder())));

    @Test
    void theirCausesAreStillRead() {
        assertThat(old("byOperator", Withdrawal.class).isByOperator()).isTrue();
        assertThat(old("inKeptBackup", Withdrawal.class).isForKeptBackup()).isTrue();
        assertThat(old("ambiguous", Withdrawal.class).isForSingleDocuments()).isTrue();
        assertThat(old("restored", Withdrawal.class).isForMissingData()).isTrue();
        assertThat(old("waitingForStore", MemberReport.class).waitsForStore()).isTrue();
        assertThat(old("crashed", MemberReport.class).fault()).isEqualTo(MemberReport.Fault.CRASH);
        assertThat(old("died", FailedAttempts.class).endedInDeath()).isTrue();
        assertThat(old("encrypted", AgentInfo.FileAccess.class).isEncrypted()).isTrue();
    }

    @Test
    void aTypedCauseOverrulesTheSentence() {
        BsonString other = new BsonString("OTHER");

        assertThat(typed("byOperator", "ground", other, Withdrawal.class).isByOperator())
                .isFalse();
        assertThat(typed("restored", "ground", other, Withdrawal.class).isForMissingData())
                .isFalse();
        assertThat(typed("waitingForStore", "fault", new BsonString("NONE"), MemberReport.class)
                        .hasFault())
                .isFalse();
        assertThat(typed("died", "died", BsonBoolean.FALSE, FailedAttempts.class)
                        .endedInDeath())
                .isFalse();
        assertThat(typed("encrypted", "encrypts", BsonBoolean.FALSE, AgentInfo.FileAccess.class)
                        .isEncrypted())
                .isFalse();
    }

    @Test
    void aWithdrawalThatItRewroteEqualsTheTypedOne() {
        assertThat(old("byOperator", Withdrawal.class))
                .isEqualTo(typed("byOperator", "ground", new BsonString("OPERATOR"), Withdrawal.class));
    }

    private static <T extends Record> T old(String name, Class<T> type) {
        return Records.fromDocument(OLD.getDocument(name), type);
    }

    private static <T extends Record> T typed(String name, String field, BsonValue cause, Class<T> type) {
        return Records.fromDocument(OLD.getDocument(name).clone().append(field, cause), type);
    }
}
