package cutline.filebuild.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import cutline.base.Parallel;
import cutline.base.Records;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ExternalSortTest {
    private static final int THREADS = 3;

    @TempDir
    Path folder;

    /** In hex, which sorts as the bytes do. */
    private record Row(String fields, String id, String value) {
        String key() {
            return fields + id;
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void givesEveryEntryOnceInOrderWhateverTheKeysAndTheMemory(int seed) {
        Random random = new Random(seed);
        List<Row> rows = rows(random, 1 << random.nextInt(16));
        long memory = 1L << random.nextInt(12, 22);
        try (ExternalSort sort = new ExternalSort(folder.resolve("spill"), false, ExternalSort.Saved.NOTHING)) {
            add(sort, rows, memory);

            List<Row> sorted = flatten(merge(sort, memory));

            assertThat(sorted.stream().map(Row::key).toList()).isSorted();
            assertThat(canonical(sorted)).isEqualTo(canonical(rows));
        }
        assertThat(folder.toFile().list()).containsExactly("spill");
    }

    @Test
    void keepsEqualFieldsOfAUniqueIndexInOneRangeAndSplitsThoseOfAnyOther() {
        List<Row> rows = IntStream.range(0, 300_000)
                .mapToObj(i -> new Row("%060x".formatted(i % 2), "%08x".formatted(i), ""))
                .toList();
        try (ExternalSort unique = new ExternalSort(folder.resolve("unique"), true, ExternalSort.Saved.NOTHING);
                ExternalSort other = new ExternalSort(folder.resolve("other"), false, ExternalSort.Saved.NOTHING)) {
            add(unique, rows, 1 << 20, true);
            add(other, rows, 1 << 20);

            assertThat(merge(unique, 1 << 20).values().stream().map(List::size).filter(size -> size > 0))
                    .containsExactly(150_000, 150_000);
            assertThat(merge(other, 1 << 20).values()).hasSize(5).allMatch(range -> range.size() < 100_000);
        }
    }

    @Test
    void goesOnFromWhatWasSavedAndForgetsWhatCameAfter() {
        List<Row> rows = rows(new Random(1), 9000);
        Path path = folder.resolve("spill");
        byte[] saved;
        try (ExternalSort sort = new ExternalSort(path, false, ExternalSort.Saved.NOTHING)) {
            add(sort, rows.subList(0, 5000), 1 << 16);
            saved = Records.toBytes(sort.save());
            add(sort, rows.subList(5000, 7000), 1 << 16);
        }
        try (ExternalSort sort = new ExternalSort(path, false, Records.fromBytes(saved, ExternalSort.Saved.class))) {
            add(sort, rows.subList(5000, 9000), 1 << 16);

            assertThat(canonical(flatten(merge(sort, 1 << 20)))).isEqualTo(canonical(rows));
        }
    }

    @Test
    void noticesAChangedByteInTheSpill() throws IOException {
        Path path = folder.resolve("spill");
        try (ExternalSort sort = new ExternalSort(path, false, ExternalSort.Saved.NOTHING)) {
            add(sort, rows(new Random(2), 5000), 1 << 16);
            byte[] bytes = Files.readAllBytes(path);
            bytes[(int) sort.save().runs().get(1).start() + 100] ^= 1;
            Files.write(path, bytes);

            assertThatThrownBy(() -> merge(sort, 1 << 20)).isInstanceOf(DamagedSpill.class);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noticesABitThatFlipsWhileItsEntryWaitsInABuffer(int seed) throws ReflectiveOperationException {
        Random random = new Random(seed);
        int count = 1000;
        byte[] entry = new byte[20];
        try (ExternalSort sort = new ExternalSort(folder.resolve("spill"), false, ExternalSort.Saved.NOTHING)) {
            SortBuffer buffer = newBuffer(sort, 1 << 20, false);
            for (int i = 0; i < count; i++) {
                random.nextBytes(entry);
                buffer.add(entry, 0, 12, 16, entry.length);
            }
            Field waiting = SortBuffer.class.getDeclaredField("entries");
            waiting.setAccessible(true);
            int at = random.nextInt(count) * (Integer.BYTES + entry.length) + Integer.BYTES + random.nextInt(20);
            ((byte[]) waiting.get(buffer))[at] ^= (byte) (1 << random.nextInt(8));
            buffer.spill();

            assertThatThrownBy(() -> merge(sort, 1 << 20)).isInstanceOf(DamagedSpill.class);
        }
    }

    /** Few different bytes, zeros among them, so that keys share long prefixes, start with one another or are equal. */
    private static List<Row> rows(Random random, int count) {
        String prefix = "ab".repeat(random.nextInt(3) * random.nextInt(400));
        int longest = random.nextInt(1, 40);
        int alphabet = random.nextBoolean() ? 3 : 256;
        List<Row> rows = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            int length = random.nextInt(3000) == 0 ? 70_000 : random.nextInt(longest + 1);
            rows.add(new Row(
                    prefix + hex(random, length, alphabet),
                    hex(random, random.nextInt(500) == 0 ? 300 : random.nextInt(4), alphabet),
                    hex(random, random.nextInt(500) == 0 ? 300 : random.nextInt(3), 256)));
        }
        return rows;
    }

    private static String hex(Random random, int length, int alphabet) {
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) {
            bytes[i] = (byte) (random.nextInt(alphabet) - 1);
        }
        return HexFormat.of().formatHex(bytes);
    }

    private static SortBuffer newBuffer(ExternalSort sort, long memory, boolean unique) {
        return new SortBuffer(memory, unique, run -> sort.keep(List.of(sort.place(run))));
    }

    private static void add(ExternalSort sort, List<Row> rows, long memory) {
        add(sort, rows, memory, false);
    }

    private static void add(ExternalSort sort, List<Row> rows, long memory, boolean unique) {
        SortBuffer shared = newBuffer(sort, memory, unique);
        Parallel.forEach(THREADS, Lists.partition(rows, rows.size() / (4 * THREADS) + 1), share -> {
            SortBuffer buffer = newBuffer(sort, memory, unique);
            for (Row row : share) {
                byte[] bytes = HexFormat.of().parseHex("77" + row.key() + row.value());
                buffer.add(bytes, 1, row.fields().length() / 2, row.key().length() / 2, bytes.length - 1);
            }
            buffer.handTo(shared);
        });
        shared.spill();
    }

    private static Map<Integer, List<Row>> merge(ExternalSort sort, long memory) {
        Map<Integer, List<Row>> ranges = new ConcurrentSkipListMap<>();
        HexFormat hex = HexFormat.of();
        sort.merge(THREADS, memory, () -> {}, (entries, range) -> {
            List<Row> rows = new ArrayList<>();
            while (entries.next()) {
                int fieldsEnd = entries.keyAt() + entries.fieldsLength();
                int keyEnd = entries.keyAt() + entries.keyLength();
                rows.add(new Row(
                        hex.formatHex(entries.bytes(), entries.keyAt(), fieldsEnd),
                        hex.formatHex(entries.bytes(), fieldsEnd, keyEnd),
                        hex.formatHex(entries.bytes(), keyEnd, entries.end())));
            }
            ranges.put(range, rows);
        });
        return ranges;
    }

    private static List<Row> flatten(Map<Integer, List<Row>> ranges) {
        return ranges.values().stream().flatMap(List::stream).toList();
    }

    private static List<Row> canonical(List<Row> rows) {
        return rows.stream()
                .sorted(Comparator.comparing(Row::fields).thenComparing(Row::id).thenComparing(Row::value))
                .toList();
    }
}
