package cutline.log;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.kit.ExpectedFailure;
import java.time.Instant;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class ClockWatchTest {
    private ClockWatch watch = new ClockWatch(null, ClusterTime.of(1000, 1));

    @Test
    void silenceAndSmallErrorsAreNotWrongTimes() {
        write(1002, 1002);
        write(1600, 1600);
        write(1606, 1601);

        assertThat(watch.takeWrongTimes()).isEmpty();
    }

    @Test
    @ExpectedFailure("A clock that is under 5 s off shifts the times of day unnoticed")
    void aClockThatIsFourSecondsFastSpoilsTimesToo() {
        write(1002, 1002);
        write(1007, 1003);

        assertThat(watch.takeWrongTimes()).isNotEmpty();
    }

    @Test
    void anotherServersFastClockSpoilsTheTimesUntilItsOwn() {
        write(2200, 1003);
        write(2200, 1010);

        assertThat(watch.takeWrongTimes()).containsExactly(seconds(1000, 2200));
    }

    @Test
    void whatAFastClockWroteItselfIsFoundOnceItIsPutRight() {
        write(1010, 1010); // An election, just before.
        write(1072, 1072);
        write(1087, 1087);
        assertThat(watch.takeWrongTimes()).isEmpty();

        watch = new ClockWatch(watch.reading(), ClusterTime.of(1087, 1));
        write(1087, 1030);

        assertThat(watch.takeWrongTimes()).containsExactly(seconds(1010, 1087));
        assertThat(watch.reading().wall()).isEqualTo(Instant.ofEpochSecond(1030));
    }

    @Test
    void aSessionThatMovesWithItsRangeKeepsAnOldWallTime() {
        watch.accept(
                ClusterTime.of(1001, 1),
                RawDocument.of(Fields.of("op", "n", "lsid", new BsonDocument(), "wall", new BsonDateTime(5_000))));

        assertThat(watch.takeWrongTimes()).isEmpty();
    }

    private void write(long clusterSecond, long wallSecond) {
        watch.accept(
                ClusterTime.of(clusterSecond, 1),
                RawDocument.of(Fields.of("op", "i", "wall", new BsonDateTime(wallSecond * 1000))));
    }

    private static Span seconds(long first, long last) {
        return new Span(ClusterTime.of(first, 0), ClusterTime.endOfSecond(Instant.ofEpochSecond(last)));
    }
}
