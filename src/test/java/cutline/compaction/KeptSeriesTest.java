package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import cutline.archive.Archive;
import cutline.archive.Hold;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.CatalogEntry;
import cutline.kit.ExpectedFailure;
import cutline.past.ClusterAt;
import cutline.run.Key;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A held backup whose time lies between the creation of a time series' buckets and that of its view. */
class KeptSeriesTest {
    private static final CatalogEntry BUCKETS = new CatalogEntry(
            "db",
            "system.buckets.s",
            Runs.collection(1),
            BsonDocument.parse("{timeseries: {timeField: 't'}}"),
            List.of());
    private static final CatalogEntry VIEWS =
            new CatalogEntry("db", "system.views", Runs.collection(2), new BsonDocument(), List.of());
    private static final BsonDocument VIEW =
            BsonDocument.parse("{_id: 'db.s', viewOn: 'system.buckets.s', pipeline: []}");

    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 1);
    private ClusterTime held = ClusterTime.MIN;

    @BeforeEach
    void holdABackupInBetween() {
        group.done("first", group.copy("first", 1));
        group.log(insert(BUCKETS.key(), BUCKETS.toBytes()));
        held = group.now();
        archive.begin("held");
        archive.decide(new Outcome("held", held, null, held.instant(), false, 0, 0, 0, List.of())
                .withHold(new Hold(null, Duration.ofDays(365))));
        group.log(
                insert(VIEWS.key(), VIEWS.toBytes()),
                insert(
                        Key.of(VIEWS.uuid(), SortKey.of(VIEW.get("_id"))),
                        RawDocument.of(VIEW).copy()));
    }

    @Test
    void theSeriesIsWholeWhileTheLogIsThere() {
        assertThat(hasBucketsAlone()).isFalse();
    }

    @Test
    @ExpectedFailure("a kept backup from the moment of a time series' creation restores its buckets without the view")
    void theSeriesIsWholeOrAbsentOnceTheLogIsGone() {
        Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);
        for (int day = 0; day < 10; day++) {
            group.churn(86_400);
            group.done("daily" + day);
            compactor.settle();
        }
        Preconditions.checkState(
                archive.view()
                        .group(ModelGroup.PLAIN.id())
                        .orElseThrow()
                        .sourcesJustAfter(held)
                        .isEmpty(),
                "the log is still there");

        assertThat(hasBucketsAlone()).isFalse();
    }

    private boolean hasBucketsAlone() {
        ClusterAt past = ClusterAt.of(archive.view(), held);
        return past.collection("db", "s").filter(past::lacksItsView).isPresent();
    }

    private Version insert(Key key, byte[] document) {
        return new Version(key, group.now().next(), 0, Version.Kind.INSERT, document);
    }
}
