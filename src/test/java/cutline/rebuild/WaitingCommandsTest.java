package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WaitingCommandsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            collMod_V3          | phase: 'FreezeMigrations'                                 | true
            collMod_V3          | phase: 'UpdateConfig'                                     | false
            createCollection_V4 | phase: 'enterCriticalSection', originalDataShard: 'other' | true
            createCollection_V4 | phase: 'enterCriticalSection', originalDataShard: 'lost'  | false
            createCollection_V4 | phase: 'commitOnShardingCatalog'                          | false
            movePrimary         | phase: 'clone', abortReason: {code: 133}                  | true
            movePrimary         | phase: 'clone'                                            | false
            renameCollection_V2 | phase: 'renameMetadata'                                   | false
            dropDatabase_V2     | phase: 'drop'                                             | true
            ofALaterServer      | phase: 'commit'                                           | false
            """)
    void aCommandGoesOnOnlyIfItHasLeftNothingOnTheLostShard(String type, String fields, boolean goesOn) {
        assertThat(WaitingCommands.mayGoOn(coordinator(type, fields), "lost")).isEqualTo(goesOn);
    }

    @Test
    void aBlockThatTheLostShardLeftIsNotTakenForAWaitingCommands() {
        BsonDocument waiting = coordinator("createCollection_V4", "phase: 'enterCriticalSection'");

        assertThat(WaitingCommands.holds(waiting, section("shop.a"))).isTrue();
        assertThat(WaitingCommands.holds(waiting, section("depot.b"))).isFalse();
    }

    private static BsonDocument coordinator(String type, String fields) {
        return BsonDocument.parse("{_id: {namespace: 'shop.a', operationType: '%s'}, %s}".formatted(type, fields));
    }

    private static BsonDocument section(String namespace) {
        return BsonDocument.parse("{reason: {command: 'createCollection', ns: '%s'}}".formatted(namespace));
    }
}
