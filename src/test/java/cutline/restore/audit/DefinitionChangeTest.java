package cutline.restore.audit;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.past.Name;
import cutline.restore.plan.Scope;
import org.bson.BsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefinitionChangeTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        false | expireAfterSeconds: 99               | expireAfterSeconds: NumberLong(99)
        true  | expireAfterSeconds: 98               | expireAfterSeconds: NumberLong(99)
        true  | expireAfterSeconds: 99, hidden: true | expireAfterSeconds: 99, hidden: false
        true  | expireAfterSeconds: 99               | ''
        """)
    void onlyAnExpiryTimeThatIsSetAgainIsNoChange(boolean concerns, String after, String before) {
        BsonDocument entry = BsonDocument.parse(
                "{op: 'c', o: {collMod: 'orders', index: {name: 't_1', %s}}, o2: {indexOptions_old: {%s}}}"
                        .formatted(after, before));

        assertThat(new DefinitionChange(ClusterTime.MIN, new Name("shop", "orders"), entry)
                        .concerns(Scope.EVERYTHING::covers))
                .isEqualTo(concerns);
    }
}
