package cutline.wiredtiger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Parallel;
import cutline.base.Records;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableFileTest {
    private static final byte[] VALUE = {1, 2, 3};

    @AutoClose
    private final TableDisk disk = new TableDisk(3, 64 << 10);

    private Path path;

    @BeforeEach
    void choosePath(@TempDir Path folder) {
        path = folder.resolve("table.wt");
    }

    static LongStream seeds() {
        return LongStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void partsWrittenInAnyOrderAndAcrossARestartReadBackAsOneTable(long seed) {
        Random random = new Random(seed);
        TableFormat format = randomFormat(random);
        List<Map.Entry<byte[], byte[]>> entries = randomEntries(random, random.nextInt(1 << random.nextInt(14)));
        List<List<Map.Entry<byte[], byte[]>>> parts = cut(entries, random);
        Collections.shuffle(parts, random);
        int beforeSave = random.nextInt(parts.size() + 1);

        SavedTable saved;
        try (TableFile table = TableFile.create(path, format, disk)) {
            write(table, parts.subList(0, beforeSave));
            saved = Records.fromBytes(Records.toBytes(table.save()), SavedTable.class);
            write(table, parts.subList(beforeSave, parts.size()));
            table.save();
        }
        TableFile table = TableFile.reopen(path, format, disk, saved);
        write(table, parts.subList(beforeSave, parts.size()));
        WrittenTable written = table.finish();

        TableReader.verify(path, format.compressor(), written);
        AtomicLong read = new AtomicLong();
        assertThat(new BlockCheck(path, format.compressor(), disk, 3, read::addAndGet).findDamage(written.checkpoint()))
                .isEmpty();
        assertThat(read.get()).isGreaterThanOrEqualTo(written.fileBytes());
        Iterator<Map.Entry<byte[], byte[]>> expected = entries.iterator();
        TableReader.scan(
                path,
                format.compressor(),
                written.checkpoint(),
                (key, keyAt, keyLength, value, valueAt, valueLength) -> {
                    Map.Entry<byte[], byte[]> next = expected.next();
                    assertThat(Arrays.copyOfRange(key, keyAt, keyAt + keyLength))
                            .isEqualTo(next.getKey());
                    assertThat(Arrays.copyOfRange(value, valueAt, valueAt + valueLength))
                            .isEqualTo(next.getValue());
                });
        assertThat(expected).isExhausted();
        assertThat(written.sum().entries()).isEqualTo(entries.size());
        for (int i = 0; i < entries.size(); i += 1 + random.nextInt(200)) {
            assertThat(TableReader.find(
                            path,
                            format.compressor(),
                            written.checkpoint(),
                            entries.get(i).getKey()))
                    .contains(entries.get(i).getValue());
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aFlippedBitOrALostEndIsNoticed(long seed) throws IOException {
        Random random = new Random(seed);
        TableFormat format = randomFormat(random);
        TableFile table = TableFile.create(path, format, disk);
        write(table, cut(randomEntries(random, random.nextInt(200)), random));
        WrittenTable written = table.finish();
        byte[] bytes = Files.readAllBytes(path);

        Files.write(path, Arrays.copyOf(bytes, random.nextInt(bytes.length)));
        assertThat(new BlockCheck(path, format.compressor(), disk, 1, _ -> {}).findDamage(written.checkpoint()))
                .isPresent();
        assertThatThrownBy(() -> TableReader.verify(path, format.compressor(), written))
                .isInstanceOf(CorruptFile.class);

        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
        Files.write(path, bytes);
        BlockCheck check = new BlockCheck(path, format.compressor(), disk, 3, _ -> {});
        assertThat(check.findDamage(written.checkpoint())).isPresent();
        assertThat(check.findDamage(written.checkpoint())).as("when it goes on").isPresent();
        assertThatThrownBy(() -> TableReader.verify(path, format.compressor(), written))
                .isInstanceOf(CorruptFile.class);
    }

    /** A checksum cannot see a page that was wrong before it was sealed. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aPageThatWasSealedWrongFailsTheReadBack(long seed) {
        Random random = new Random(seed);
        byte[] page = new byte[2 * Blocks.UNIT];
        EntrySum sum = new EntrySum();
        int length = Blocks.HEADER_BYTES;
        for (int i = 0; i < 30; i++) {
            byte[] key = {1, (byte) i};
            byte[] value = randomBytes(random, 1 + random.nextInt(100));
            length = Cells.putValue(page, Cells.putKey(page, length, key, 0, 2, i % 2), value, 0, value.length);
            sum.add(key, 0, 2, value, 0, value.length);
        }
        Blocks.putHeader(page, length, Blocks.LEAF, Blocks.NO_VALUE_EMPTY, 60, Subtree.LEAF_GENERATION);
        page[random.nextInt(Blocks.HEADER_BYTES, length)] ^= (byte) (1 << random.nextInt(8));
        Batch batch = new Batch(disk, VALUE, page.length);
        batch.addLeaf(new byte[] {1}, page, length, sum.total());

        try (TableFile table = TableFile.create(path, TableFormat.INDEX, disk)) {
            table.add(batch);
            assertThatThrownBy(table::save).isInstanceOf(CorruptFile.class);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aBitThatFlipsBeforeItsBlockHasAChecksumIsNoticedInAnyBatch(long seed) {
        Random random = new Random(seed);
        int soundBatches = random.nextInt(40);
        byte[] value = Arrays.copyOf(incompressible(random, 1000), 4 * Blocks.UNIT);

        try (TableDisk sampling = new TableDisk(3, 64 << 10, seed % 2 == 0 ? 1 : 16);
                TableFile table = TableFile.create(path, TableFormat.records(Compressor.SNAPPY), sampling)) {
            for (byte key = 1; key <= soundBatches; key++) {
                table.add(batchOfOne(new byte[] {key}, value, _ -> {}));
            }
            table.save();
            // Snappy keeps random bytes as they are, so the block still decompresses.
            table.add(batchOfOne(
                    new byte[] {Byte.MAX_VALUE},
                    value,
                    block -> block[random.nextInt(100, 900)] ^= (byte) (1 << random.nextInt(8))));

            assertThatThrownBy(table::save)
                    .isInstanceOf(CorruptFile.class)
                    .hasMessageContaining("not those that were written");
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aBatchShowsAnyBitThatTheDiskChanged(long seed) {
        Random random = new Random(seed);
        Batch batch = batchOfOne(VALUE, Arrays.copyOf(randomBytes(random, 5000), 4 * Blocks.UNIT), _ -> {});
        PlacedBatch top = batch.placeAt(Blocks.UNIT);
        if (seed % 2 == 0) {
            // From then on only its checksums are compared.
            batch.verify(top, Compressor.SNAPPY);
        }

        int at = random.nextInt(batch.buffer.limit());
        batch.buffer.put(at, (byte) (batch.buffer.get(at) ^ (1 << random.nextInt(8))));

        assertThatThrownBy(() -> batch.verify(top, Compressor.SNAPPY)).isInstanceOf(Malformed.class);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void batchesThatWereNotKeptAreLeftAsFreeRoomAlsoAcrossARestart(long seed) {
        Random random = new Random(seed);
        TableFormat format = TableFormat.records(Compressor.SNAPPY);
        TableFile table = TableFile.create(path, format, disk);
        List<Byte> kept = new ArrayList<>();
        for (byte key = 1; key <= seed; key++) {
            PlacedBatch placed = table.place(batchOfOne(new byte[] {key}, new byte[4 * Blocks.UNIT], _ -> {}));
            if (random.nextBoolean()) {
                table.keep(List.of(placed));
                kept.add(key);
            }
        }
        if (seed % 2 == 0) {
            SavedTable saved = table.save();
            table.finish();
            table = TableFile.reopen(path, format, disk, saved);
        }
        WrittenTable written = table.finish();

        TableReader.verify(path, format.compressor(), written);
        List<Byte> found = new ArrayList<>();
        TableReader.scan(path, format.compressor(), written.checkpoint(), (key, at, _, _, _, _) -> found.add(key[at]));
        assertThat(found).isEqualTo(kept);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aBitThatFlipsInABatchOnItsWayToAnotherMemberIsNoticed(long seed) {
        Random random = new Random(seed);
        try (TableFile table = TableFile.create(path, TableFormat.records(Compressor.SNAPPY), disk)) {
            byte[] bytes = SentBatches.through(table, batchOfOne(VALUE, new byte[4 * Blocks.UNIT], _ -> {}));
            table.add(SentBatches.receive(bytes, disk));
            assertThat(table.save().sum().entries()).isOne();

            bytes[random.nextInt(seed % 2 == 0 ? 60 : bytes.length)] ^= (byte) (1 << random.nextInt(8));
            assertThatThrownBy(() -> SentBatches.receive(bytes, disk)).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void aDiskReadsBackEveryBatchUnlessToldToSampleThem() {
        try (TableDisk sampling = new TableDisk(1, 64 << 10, 16)) {
            assertThat(IntStream.range(0, 40).filter(_ -> sampling.readsNextBack()))
                    .containsExactly(0, 16, 32);
            assertThat(IntStream.range(0, 40).filter(_ -> disk.readsNextBack())).hasSize(40);
        }
    }

    @Test
    void aBatchThatWasSealedWrongIsNotOfferedToOthers() {
        byte[] value = Arrays.copyOf(incompressible(new Random(1), 1000), 4 * Blocks.UNIT);
        Batch batch = batchOfOne(VALUE, value, block -> block[500] ^= 1);

        try (TableFile table = TableFile.create(path, TableFormat.records(Compressor.SNAPPY), disk)) {
            assertThatThrownBy(() -> SentBatches.through(table, batch)).isInstanceOf(CorruptFile.class);
        }
    }

    /** The top of the tree would send searches to the wrong batch, and no sum or checksum in the file would show it. */
    @Test
    void aSeparatorThatChangesWhileItsTableIsUnfinishedIsNoticed() {
        try (TableFile table = TableFile.create(path, TableFormat.records(Compressor.SNAPPY), disk)) {
            byte[] value = new byte[4 * Blocks.UNIT];
            table.add(batchOfOne(new byte[] {1}, value, _ -> {}));
            PlacedBatch second = table.place(batchOfOne(new byte[] {2}, value, _ -> {}));
            table.keep(List.of(second));
            table.save();

            second.top().separator()[0] ^= 4;

            assertThatThrownBy(table::save).isInstanceOf(CorruptFile.class);
            assertThatThrownBy(table::finish).isInstanceOf(CorruptFile.class);
        }
    }

    private static byte[] incompressible(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private Batch batchOfOne(byte[] key, byte[] value, Consumer<byte[]> afterCompression) {
        byte[] page = new byte[value.length + Blocks.UNIT];
        int keyEnd = Cells.putKey(page, Blocks.HEADER_BYTES, key, 0, key.length, 0);
        int length = Cells.putValue(page, keyEnd, value, 0, value.length);
        Blocks.putHeader(page, length, Blocks.LEAF, Blocks.NO_VALUE_EMPTY, 2, Subtree.LEAF_GENERATION);
        EntrySum sum = new EntrySum();
        sum.add(key, 0, key.length, value, 0, value.length);

        byte[] block = new byte[Blocks.compressedBound(length)];
        int compressed = Blocks.compress(page, length, Compressor.SNAPPY, block);
        afterCompression.accept(block);
        Batch batch = new Batch(disk, key, Blocks.padded(compressed));
        batch.addLeaf(key, block, compressed, sum.total());
        return batch;
    }

    @ParameterizedTest
    @ValueSource(ints = {90, 110, 130, 150, 170, 190})
    void littleOfACompressedTableIsPadding(int randomBytesEach) throws IOException {
        Random random = new Random(1);
        try (TableDisk usual = new TableDisk(1)) {
            TableFile table = TableFile.create(path, TableFormat.records(Compressor.SNAPPY), usual);
            PartWriter part = new PartWriter();
            part.begin(table);
            for (int id = 1; id <= 20_000; id++) {
                part.addRecord(id, Arrays.copyOf(incompressible(random, randomBytesEach), 300), 0, 300);
            }
            part.end();
            table.finish();
        }

        ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(path));
        ByteBuffer zeros = ByteBuffer.allocate(512);
        long padding = IntStream.range(0, file.limit() / zeros.limit())
                        .filter(each ->
                                file.slice(each * zeros.limit(), zeros.limit()).equals(zeros))
                        .count()
                * zeros.limit();
        assertThat(padding).isLessThan(file.limit() / 25);
    }

    @Test
    void aLargeFileEndsWithItsTreeAlsoAfterARestart() {
        TableFormat format = TableFormat.records(Compressor.NONE);
        byte[] value = new byte[(int) (Preallocation.FROM_BYTES / 8)];
        List<List<Map.Entry<byte[], byte[]>>> parts = IntStream.rangeClosed(1, 11)
                .mapToObj(key -> List.of(Map.entry(new byte[] {(byte) key}, value)))
                .toList();
        SavedTable saved;
        try (TableFile table = TableFile.create(path, format, disk)) {
            write(table, parts.subList(0, 9));
            saved = table.save();
        }
        TableFile table = TableFile.reopen(path, format, disk, saved);
        write(table, parts.subList(9, 11));
        WrittenTable written = table.finish();

        TableReader.verify(path, format.compressor(), written);
        assertThat(written.sum().entries()).isEqualTo(11);
        assertThat(path).hasSize(written.fileBytes());
    }

    @Test
    void theLargestDocumentsFitAndRecordsAreFoundByTheirIds() {
        byte[] huge = randomBytes(new Random(1), 16 << 20);
        List<Long> ids = List.of(1L, 63L, 64L, 8255L, 8256L, 1L << 32, Long.MAX_VALUE);
        TableFile table = TableFile.create(path, TableFormat.records(Compressor.SNAPPY), disk);
        PartWriter writer = new PartWriter();
        writer.begin(table);
        ids.forEach(id -> writer.addRecord(id, huge, 0, id == 64 ? huge.length : (int) (id % 1000)));
        writer.end();
        String checkpoint = table.finish().checkpoint();

        for (long id : ids) {
            assertThat(TableReader.findRecord(path, Compressor.SNAPPY, checkpoint, id))
                    .contains(Arrays.copyOf(huge, id == 64 ? huge.length : (int) (id % 1000)));
        }
        assertThat(TableReader.findRecord(path, Compressor.SNAPPY, checkpoint, 2))
                .isEmpty();
    }

    @Test
    void keysThatRepeatOrFallAreRefusedWithinAPartAndBetweenParts() {
        assertThat(refusal(List.of(List.of(2, 2))).isDuplicate()).isTrue();
        assertThat(refusal(List.of(List.of(2, 1))).isDuplicate()).isFalse();
        assertThat(refusal(List.of(List.of(2, 3), List.of(1, 2))).isDuplicate()).isTrue();
        assertThat(refusal(List.of(List.of(1, 9), List.of(4, 5))).isDuplicate()).isFalse();
    }

    @Test
    void aFileThatIsShorterThanWasSavedIsNotResumed() throws IOException {
        SavedTable saved;
        try (TableFile table = TableFile.create(path, TableFormat.INDEX, disk)) {
            write(table, List.of(List.of(Map.entry(VALUE, VALUE))));
            saved = table.save();
        }
        Files.delete(path);

        assertThatThrownBy(() -> TableFile.reopen(path, TableFormat.INDEX, disk, saved))
                .isInstanceOf(CorruptFile.class);
    }

    @Test
    void aFailedWriteIsThrownByTheNextCall() {
        TableFile table = TableFile.create(path, TableFormat.INDEX, disk);
        table.close();
        write(table, List.of(List.of(Map.entry(VALUE, VALUE))));

        assertThatThrownBy(table::finish)
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("table.wt");
    }

    private KeysOutOfOrder refusal(List<List<Integer>> parts) {
        try (TableFile table = TableFile.create(path, TableFormat.INDEX, disk)) {
            write(
                    table,
                    parts.stream()
                            .map(keys -> keys.stream()
                                    .map(key -> Map.entry(new byte[] {key.byteValue()}, VALUE))
                                    .toList())
                            .toList());
            throw new AssertionError("it was written: " + table.finish());
        } catch (KeysOutOfOrder e) {
            return e;
        }
    }

    private static void write(TableFile table, List<List<Map.Entry<byte[], byte[]>>> parts) {
        ThreadLocal<PartWriter> writers = ThreadLocal.withInitial(PartWriter::new);
        Parallel.forEach(3, parts, part -> {
            PartWriter writer = writers.get();
            writer.begin(table);
            for (Map.Entry<byte[], byte[]> entry : part) {
                writer.add(entry.getKey(), 0, entry.getKey().length, entry.getValue(), 0, entry.getValue().length);
            }
            writer.end();
        });
    }

    private static TableFormat randomFormat(Random random) {
        return new TableFormat(
                List.of(Compressor.values()).get(random.nextInt(3)), random.nextBoolean(), 64 << random.nextInt(11));
    }

    /** Keys share prefixes of every length, and lengths fall on both sides of each limit of the cells. */
    private static List<Map.Entry<byte[], byte[]>> randomEntries(Random random, int count) {
        TreeMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
        int longestValue = random.nextInt(4) == 0 ? 1 : 1 << random.nextInt(12);
        byte[] key = new byte[0];
        while (entries.size() < count) {
            int kept = random.nextInt(key.length + 1);
            byte[] rest = randomBytes(random, 1 + random.nextInt(random.nextInt(200) == 0 ? 20_000 : 130));
            key = Arrays.copyOf(key, kept + rest.length);
            System.arraycopy(rest, 0, key, kept, rest.length);
            entries.put(key, randomBytes(random, random.nextInt(longestValue)));
        }
        return List.copyOf(entries.entrySet());
    }

    private static byte[] randomBytes(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        Arrays.fill(bytes, random.nextInt(length + 1), length, (byte) random.nextInt(-1, 1));
        return bytes;
    }

    private static <T> List<List<T>> cut(List<T> all, Random random) {
        List<List<T>> parts = new ArrayList<>();
        int longest = 2 + all.size() / (1 << random.nextInt(10));
        for (int start = 0; start < all.size(); start += parts.getLast().size()) {
            parts.add(all.subList(start, Math.min(all.size(), start + random.nextInt(longest))));
        }
        return parts;
    }
}
