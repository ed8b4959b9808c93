package cutline.log;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.DirtySpan;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.control.Control;
import cutline.control.DirtySpans;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostRestoresTest {
    private static final ClusterTime BEGUN = ClusterTime.of(100, 1);
    private static final ClusterTime RECORDED = BEGUN.next();
    private static final List<byte[]> ENTRIES = List.of(RawDocument.of(Fields.of(
                    "ts",
                    RECORDED.bson(),
                    "op",
                    "i",
                    "ns",
                    "admin.cutline.state",
                    "o",
                    Fields.of(
                            "_id",
                            DirtySpans.ROW,
                            "value",
                            Records.toDocument(
                                    new DirtySpans.Spans(List.of(new DirtySpan("r1", BEGUN, ClusterTime.MAX)))))))
            .copy());

    private final Control control = new Control(new MemoryTable(new ManualClock()), new Silence());
    private final LostRestores lost = new LostRestores(control);

    @Test
    void theLogBreaksAtARestoreThatIsNoLongerOnRecord() {
        assertThatThrownBy(() -> lost.requireNoneIn(ENTRIES, BEGUN)).isInstanceOf(Gap.class);
    }

    @Test
    void butNotAtOneThatItHasPassedOrThatIsOnRecord() {
        assertThatCode(() -> lost.requireNoneIn(ENTRIES, RECORDED)).doesNotThrowAnyException();

        new DirtySpans(control).begin("r1", BEGUN);

        assertThatCode(() -> lost.requireNoneIn(ENTRIES, BEGUN)).doesNotThrowAnyException();
    }
}
