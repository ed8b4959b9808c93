package cutline.archive;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Reading;
import cutline.store.Fixture;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class ReadingTest {
    @Test
    void aReaderThatAsksNothingAboutErasuresGetsNoErasedDocument() throws IOException {
        Archive archive = new Archive(Fixture.named("0.2.1-filled").open());
        ClusterTime time = Reading.newest(archive, List.of());
        List<BsonDocument> all = ids(Reading.at(archive, List.of(), time));

        archive.erasures()
                .add(new Erasure(
                        List.of("shop.orders"), List.of(), all.subList(0, 1), ClusterTime.MIN, time, Instant.EPOCH));

        assertThat(ids(Reading.at(archive, List.of(), time))).isEqualTo(all.subList(1, all.size()));
        assertThat(ids(Reading.lastLogged(archive).orElseThrow())).isEqualTo(all);
    }

    private static List<BsonDocument> ids(ClusterAt cluster) {
        CollectionAt orders = cluster.collection("shop", "orders").orElseThrow();
        return orders.parts().stream()
                .flatMap(part -> cluster.documents(orders, part).toList().stream())
                .map(document -> RawDocument.of(Ids.only(document.bytes())).decode())
                .toList();
    }
}
