package cutline.restore.route;

import static org.assertj.core.api.Assertions.assertThat;

import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class IndexProgressTest {
    @Test
    void itGivesTheShareThatTheServerHasScanned() {
        BsonDocument build = BsonDocument.parse("""
                {ns: 'big.users', msg: 'Index Build: scanning collection', progress: {done: 3, total: 5},
                 command: {createIndexes: 'users', indexes: [{name: 'name_1'}]}}""");

        assertThat(IndexProgress.describe(build, name -> name)).isEqualTo("name_1 of big.users 60% scanned");
    }
}
