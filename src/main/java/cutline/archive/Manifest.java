package cutline.archive;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import cutline.base.Damaged;
import cutline.base.Refused;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.chain.StoredForm;
import cutline.run.Key;
import cutline.run.LongKeys;
import cutline.run.RunRef;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * The object that lists the runs of a base or a layer. That list grows with the data, so it comes in pages, after a table
 * of their key ranges. An open manifest holds only the table, and whichever pages came with it in the first request.
 */
public final class Manifest {
    static final int PAGE_RUNS = 128;
    /** Enough for the table of a 750 GB base, or for the whole manifest of an hour's layer. */
    private static final int HEAD_BYTES = 48 << 10;

    private static final StoredForm<Table> TABLE = StoredForm.of(Table.class);
    private static final StoredForm<Runs> RUNS = StoredForm.of(Runs.class);

    private static final StoredForm<RawBsonDocument> RAW = StoredForm.raw();

    private final ObjectStore store;
    private final String key;
    private final Head head;

    /** {@code offset} counts from the end of the table. */
    public record Page(Key firstKey, Key lastKey, long offset, int length) {
        public Page {
            firstKey = firstKey.floor();
            lastKey = lastKey.ceiling();
        }
    }

    /** @param idsAsStored absent from what release 0.1.0 wrote */
    public record Table(List<Page> pages, @Nullable Boolean idsAsStored) {}

    public record Runs(List<RunRef> runs) {}

    private record Head(byte[] bytes, int firstPageOffset, Table table) {}

    public Manifest(ObjectStore store, String key) {
        this.store = store;
        this.key = key;
        this.head = store.reread(this::readHead);
    }

    private Manifest(ObjectStore store, String key, byte[] whole) {
        this.store = store;
        this.key = key;
        this.head = headOf(whole);
    }

    /** Throws {@link Damaged} unless {@code bytes} are all of a sound manifest. */
    public static Manifest whole(ObjectStore store, String key, byte[] bytes) {
        Manifest manifest = new Manifest(store, key, bytes);
        long end = manifest.head.firstPageOffset();
        for (Page page : manifest.pages()) {
            manifest.decode(RUNS, bytes, end, page.length());
            end += page.length();
        }
        if (end != bytes.length) {
            throw new Damaged(key, "its length is not what its table says");
        }
        return manifest;
    }

    public static byte[] encode(List<RunRef> runs) {
        List<RunRef> sorted =
                runs.stream().sorted(Comparator.comparing(RunRef::firstKey)).toList();
        List<Page> pages = new ArrayList<>();
        List<byte[]> parts = new ArrayList<>();
        long offset = 0;
        for (List<RunRef> some : Lists.partition(sorted, PAGE_RUNS)) {
            Key first = some.getFirst().firstKey();
            Key last = some.stream().map(RunRef::lastKey).reduce(first, Comparators::max);
            parts.add(RUNS.encode(new Runs(some)));
            pages.add(new Page(first, last, offset, parts.getLast().length));
            offset += parts.getLast().length;
        }
        byte[] table = TABLE.encode(new Table(pages, true));
        parts.addAll(0, List.of(Ints.toByteArray(table.length), table));
        return Bytes.concat(parts.toArray(byte[][]::new));
    }

    public List<Page> pages() {
        return head.table().pages();
    }

    /** Whether a fold that wrote its runs put each {@code _id} where the server did. */
    public boolean hasIdsAsStored() {
        return head.table().idsAsStored() != null;
    }

    /** A stand-in gives way to the runs of its link, where those can be found. */
    public List<RunRef> runsOn(Page page) {
        return LostLink.resolve(store, listedOn(page));
    }

    public List<RunRef> listedOn(Page page) {
        return read(RUNS, page).runs();
    }

    /**
     * Only the keys of what is {@linkplain #listedOn listed}, at a fraction of the cost. Empty if any of it {@linkplain
     * RunRef#isUnread is no run}.
     */
    public Optional<List<String>> objectsOn(Page page) {
        List<String> objects = new ArrayList<>();
        for (Field listed : RawDocument.of(read(RAW, page)).require("runs").document()) {
            if (listed.document().require("versions").longValue() == 0) {
                return Optional.empty();
            }
            objects.add(listed.document().require("object").string());
        }
        return Optional.of(objects);
    }

    private <T> T read(StoredForm<T> form, Page page) {
        long offset = head.firstPageOffset() + page.offset();
        try {
            return decode(form, head.bytes(), offset, page.length());
        } catch (Damaged | MissingObject | Refused doubtful) {
            // The page may have come with the head, whose own checksum does not cover it.
            return store.reread(() -> decode(form, new byte[0], offset, page.length()));
        }
    }

    /** In order of their first keys. */
    public List<RunRef> runs() {
        return store.each(pages(), this::runsOn).stream().flatMap(List::stream).toList();
    }

    int headBytes() {
        return head.bytes().length;
    }

    private Head readHead() {
        return headOf(store.getRange(key, 0, HEAD_BYTES));
    }

    private Head headOf(byte[] start) {
        int tableBytes = Ints.fromByteArray(bytesAt(start, 0, Integer.BYTES));
        return new Head(start, Integer.BYTES + tableBytes, decode(TABLE, start, Integer.BYTES, tableBytes));
    }

    private <T> T decode(StoredForm<T> form, byte[] start, long offset, int length) {
        return LongKeys.oneAtATime(length, () -> form.decode(key, bytesAt(start, offset, length)));
    }

    private byte[] bytesAt(byte[] start, long offset, int length) {
        if (offset < 0 || length < 0 || length > StoredForm.MAX_BSON_BYTES) {
            throw new Damaged(key, "it gives impossible sizes");
        }
        if (offset + length <= start.length) {
            return Arrays.copyOfRange(start, (int) offset, (int) offset + length);
        }
        byte[] bytes = store.getRange(key, offset, length);
        if (bytes.length != length) {
            throw new Damaged(key, "it is cut short");
        }
        return bytes;
    }
}
