package cutline.restore.preflight;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.past.Name;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ViewGraphTest {
    private final Map<Name, BsonDocument> views = new HashMap<>();

    @Test
    void aRestoredViewMayNotLengthenALiveChainPastTwenty() {
        for (int i = 1; i <= 20; i++) {
            view("v" + i, "v" + (i - 1), "");
        }
        assertThatCode(() -> check("v1")).doesNotThrowAnyException();

        view("v0", "data", "");
        assertThatThrownBy(() -> check("v0")).hasMessageContaining("db.v20 would start a chain of more than 20");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{$lookup: {from: 'b', as: 'x', pipeline: []}}",
                "{$lookup: {from: 'data', as: 'x', pipeline: [{$unionWith: {coll: 'b'}}]}}",
                "{$graphLookup: {from: 'b'}}",
                "{$facet: {x: [{$unionWith: 'b'}]}}"
            })
    void aCycleIsFoundThroughAnyStageThatReads(String stage) {
        view("a", "data", stage);
        view("b", "a", "");

        assertThatThrownBy(() -> check("a")).hasMessageContaining("cycle: [db.a, db.b]");
    }

    @Test
    void aChainMayNotOutgrowSixteenMegabytes() {
        String large = "{$match: {note: '%s'}}".formatted("x".repeat(9_000_000));
        view("inner", "data", large);
        view("outer", "inner", "");
        assertThatCode(() -> check("inner")).doesNotThrowAnyException();

        view("outer", "inner", large);
        assertThatThrownBy(() -> check("inner")).hasMessageContainingAll("db.outer", "over 16 MB");
        assertThatThrownBy(() -> check("outer")).hasMessageContaining("over 16 MB");
    }

    @Test
    void viewsThatTheRestoreDoesNotReachAreNotItsConcern() {
        view("a", "data", "{$match: {from: 'a'}}");
        view("broken", "broken", "");

        assertThatCode(() -> check("a")).doesNotThrowAnyException();
    }

    private void view(String name, String on, String stage) {
        views.put(new Name("db", name), BsonDocument.parse("{viewOn: '%s', pipeline: [%s]}".formatted(on, stage)));
    }

    private void check(String changed) {
        new ViewGraph(views).requireValid(List.of(new Name("db", changed)));
    }
}
