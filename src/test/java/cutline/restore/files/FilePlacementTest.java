package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.filebuild.CollectionRequest;
import cutline.restore.plan.ErasedLeftOut;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class FilePlacementTest {
    @Test
    void onlyTheCollectionWhoseErasedIdsOverfillTheArmIsLoaded() {
        int most = ErasedLeftOut.MOST_IN_FILES;
        List<String> loaded = new ArrayList<>();

        List<CollectionRequest> written = FilePlacement.withFewEnoughErased(
                List.of(erasing("a", most - 1), erasing("b", 2), erasing("c", 1), erasing("d", 0)), loaded::add);

        assertThat(written).map(CollectionRequest::name).containsExactly("a", "c", "d");
        assertThat(loaded).containsExactly("b");
    }

    private static CollectionRequest erasing(String name, int ids) {
        CollectionRequest.Source source =
                new CollectionRequest.Source("db", name, List.of(), Collections.nCopies(ids, new BsonDocument()));
        return new CollectionRequest(name, source, List.of(), new BsonDocument(), List.of(), null, null);
    }
}
