package cutline.control;

import com.google.common.primitives.Bytes;
import cutline.base.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.bson.BsonBinary;

/**
 * A value that is written once and may be larger than a document. Its first page is the row {@code id}, which is written
 * last and decides between writers. The ids of its other pages start with {@code id}.
 */
public record LargeRow<T extends Record>(Table table, String id, Class<T> type) {
    private static final int PAGE_BYTES = 4 << 20;

    public record Page(UUID writer, int pages, BsonBinary bytes) {}

    /** Empty if it has not been written, or is being removed. */
    public Optional<T> value() {
        Optional<Page> first = pages().value(Rows.ONLY);
        if (first.isEmpty()) {
            return Optional.empty();
        }
        List<byte[]> parts = new ArrayList<>();
        for (int number = 0; number < first.get().pages(); number++) {
            Optional<Page> page =
                    number == 0 ? first : pages().value(name(first.get().writer(), number));
            if (page.isEmpty()) {
                return Optional.empty();
            }
            parts.add(page.get().bytes().getData());
        }
        return Optional.of(Records.fromBytes(Bytes.concat(parts.toArray(byte[][]::new)), type));
    }

    /** The value that stands, which is {@code proposal} unless there is one already. */
    public T fix(Supplier<T> proposal) {
        Supplier<Optional<T>> readOrInsert =
                () -> value().or(() -> Optional.of(proposal.get()).filter(this::insert))
                        .or(this::value);
        // Another writer's row can be removed between our insert and our read.
        return readOrInsert
                .get()
                .or(readOrInsert)
                .orElseThrow(() -> new IllegalStateException("the control row '" + id + "' cannot be read back"));
    }

    private boolean insert(T value) {
        byte[] bytes = Records.toBytes(value);
        UUID writer = UUID.randomUUID();
        int count = Math.ceilDiv(bytes.length, PAGE_BYTES);
        boolean inserted = false;
        for (int number = count - 1; number >= 0; number--) {
            int from = number * PAGE_BYTES;
            byte[] part = Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + PAGE_BYTES));
            Page page = new Page(writer, count, new BsonBinary(part));
            inserted = pages().insert(name(writer, number), page).isPresent();
        }
        return inserted;
    }

    private static String name(UUID writer, int number) {
        return number == 0 ? Rows.ONLY : "/" + writer + "/" + number;
    }

    private Rows<Page> pages() {
        return new Rows<>(table, id, Page.class);
    }
}
