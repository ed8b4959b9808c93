package cutline.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.base.Lossless;
import cutline.bson.Fields;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.bson.RawBsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NewestRevisionsTest {
    @ParameterizedTest
    @CsvSource({"100, 1", "120000, 2"})
    void versionsTooLargeToKeepAreReadAgain(int bytes, int replaysExpected) {
        RawBsonDocument page = new RawBsonDocument(Lossless.encode(Fields.of("_id", 1, "body", "x".repeat(bytes))));
        AtomicInteger replays = new AtomicInteger();
        NewestRevisions newest = new NewestRevisions(
                10_000,
                out -> {
                    replays.incrementAndGet();
                    LongStream.range(0, 10_005)
                            .forEach(n -> out.accept(new Revision(new ClusterTime(n), true, page, page)));
                },
                _ -> {});

        List<Long> shown = new ArrayList<>();
        newest.forEach(revision -> shown.add(revision.time().value()));

        assertThat(shown).isEqualTo(LongStream.range(5, 10_005).boxed().toList());
        assertThat(newest.omitted()).isEqualTo(5);
        assertThat(replays).hasValue(replaysExpected);
    }
}
