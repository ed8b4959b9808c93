package cutline.undo.write;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.run.Key;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.bson.BsonBinary;

/**
 * What one transaction did. It commits with the writes, so a successor repeats none of them and the counts are exact.
 *
 * @param packed a {@link DocumentResult} for each document. As BSON they would weigh as much as the writes
 * @param postpones whether any is {@link Fate#POSTPONED}
 */
public record Receipt(UUID collection, BsonBinary packed, List<Conflict> conflicts, boolean postpones) {

    static Receipt of(List<DocumentPlan> plans) {
        ByteArrayDataOutput out = ByteStreams.newDataOutput();
        for (DocumentPlan plan : plans) {
            DamagedDocument document = plan.document();
            out.write(document.id());
            out.writeLong(document.writes().from().value());
            out.writeLong(document.writes().to().value());
            out.writeByte(plan.fate().code());
        }
        return new Receipt(
                plans.getFirst().document().key().collection(),
                new BsonBinary(out.toByteArray()),
                plans.stream()
                        .map(DocumentPlan::conflict)
                        .filter(Objects::nonNull)
                        .toList(),
                plans.stream().anyMatch(plan -> plan.fate() == Fate.POSTPONED));
    }

    public List<DocumentResult> results() {
        List<DocumentResult> results = new ArrayList<>();
        ByteBuffer in = ByteBuffer.wrap(packed.getData());
        while (in.hasRemaining()) {
            byte[] id = new byte[RawDocument.int32(in.array(), in.position())];
            in.get(id);
            Span writes = new Span(new ClusterTime(in.getLong()), new ClusterTime(in.getLong()));
            results.add(new DocumentResult(Key.of(collection, SortKey.ofId(id)), id, writes, Fate.of(in.get())));
        }
        return results;
    }
}
