package cutline.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import cutline.bson.RawDocument;
import cutline.lab.load.ShipmentDocuments;
import cutline.lab.load.Tollmere;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.types.Decimal128;
import org.junit.jupiter.api.Test;

/** One thread's cost of making the entries of 1 KB shipments, for {@code _id} and each set of other indexes. */
class IndexEntriesBenchmark {
    private static final int DOCUMENTS = 2_000;
    private static final int PASSES = 1_000;
    private static final List<List<String>> SETS = List.of(
            List.of(),
            List.of("key: {tracking: 1}", "key: {customer: 1, bookedAt: -1}"),
            List.of("key: {'items.sku': 1, status: 1}"),
            List.of("key: {_id: 'hashed'}"),
            List.of("key: {price: 1}"),
            List.of("key: {weightKg: 1}, partialFilterExpression: {status: 'booked', depot: {$gt: 3}}"));

    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private long entryBytes;

    /** The documents lie in the processor's cache, as they do when the fold has just made them. */
    @Test
    void entries() {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        for (int number = 0; number < DOCUMENTS; number++) {
            BsonDocument shipment = ShipmentDocuments.shipment(Tollmere.of(1, DOCUMENTS), number)
                    .append("price", new BsonDecimal128(new Decimal128(BigDecimal.valueOf(number * 37L, 2))));
            all.writeBytes(RawDocument.of(shipment).copy());
        }
        for (int round = 0; round < 2; round++) {
            SETS.forEach(set -> measure(set, all.toByteArray()));
        }
        assertThat(entryBytes).isPositive();
    }

    private void measure(List<String> set, byte[] documents) {
        Stream<BsonDocument> others = set.stream().map(spec -> BsonDocument.parse("{name: 'other', " + spec + "}"));
        IndexEntries entries = new IndexEntries(
                Stream.concat(Stream.of(KeyCases.ID), others).toList(), (_, entry) -> entryBytes += entry.end());
        long recordId = 0;
        long allocated = threads.getCurrentThreadAllocatedBytes();
        long nanos = threads.getCurrentThreadCpuTime();
        for (int pass = 0; pass < PASSES; pass++) {
            for (int at = 0; at < documents.length; at += RawDocument.int32(documents, at)) {
                entries.add(documents, at, ++recordId);
            }
        }
        nanos = threads.getCurrentThreadCpuTime() - nanos;
        allocated = threads.getCurrentThreadAllocatedBytes() - allocated;
        System.out.printf(
                "%.2f core-s/GB, %d bytes allocated a document: %s%n",
                (double) nanos / PASSES / documents.length, allocated / recordId, set);
    }
}
