package cutline.filebuild;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.bson.Fingerprint;
import cutline.bson.RawDocument;
import cutline.filebuild.BuiltCollection.BuiltIndex;
import cutline.filebuild.BuiltCollection.BuiltTable;
import cutline.index.IndexEntries;
import cutline.index.IndexEntry;
import cutline.wiredtiger.Compressor;
import cutline.wiredtiger.EntrySum;
import cutline.wiredtiger.EntryVisitor;
import cutline.wiredtiger.TableReader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a collection's built files hold, read from the disk. */
public final class FileContents implements EntryVisitor {
    private final boolean isClustered;
    private final List<EntrySum> expected;
    private final IndexEntries entries;
    private final Set<String> arrayPaths = new HashSet<>();
    private final Set<Fingerprint> largeWitnesses;
    private final IndexEntries witnessed;
    private Fingerprint documents = Fingerprint.NOTHING;
    private Fingerprint inOrder = Fingerprint.NOTHING;
    private long lastRecordId;

    private FileContents(BuiltCollection built, boolean isClustered) {
        this.isClustered = isClustered;
        this.largeWitnesses = requireNonNull(built.largeWitnesses()).stream()
                .map(LargeWitness::fingerprint)
                .collect(Collectors.toCollection(HashSet::new));
        this.witnessed =
                new IndexEntries(built.indexes().stream().map(BuiltIndex::spec).toList(), (_, _) -> {});
        this.expected =
                Stream.generate(EntrySum::new).limit(built.indexes().size()).toList();
        this.entries =
                new IndexEntries(built.indexes().stream().map(BuiltIndex::spec).toList(), this::expect);
    }

    private void expect(int index, IndexEntry entry) {
        if (!entry.isArrayPath() || arrayPaths.add(index + HexFormat.of().formatHex(entry.bytes(), 0, entry.end()))) {
            expected.get(index)
                    .add(entry.bytes(), 0, entry.keyEnd(), entry.bytes(), entry.keyEnd(), entry.end() - entry.keyEnd());
        }
    }

    /** Requires that each index has just its records' entries, and that the description is true. */
    public static FileContents checked(Path folder, BuiltCollection built) {
        boolean isClustered =
                built.indexes().stream().noneMatch(index -> index.name().equals("_id_"));
        FileContents contents = new FileContents(built, isClustered);
        scan(folder, built.records(), Compressor.named(built.compressor()), contents);
        assertThat(contents.documents.documents())
                .isEqualTo(built.documents())
                .isEqualTo(built.records().entries());
        assertThat(contents.documents.bytes()).isEqualTo(built.bytes());
        assertThat(contents.largeWitnesses).isEmpty();
        IndexEntries witnessed = contents.witnessed;
        built.witnesses().forEach(witness -> witnessed.add(witness.getData(), 0, 1));
        for (int number = 0; number < built.indexes().size(); number++) {
            BuiltIndex index = built.indexes().get(number);
            EntrySum found = new EntrySum();
            scan(folder, index.table(), Compressor.NONE, found);
            assertThat(found.total())
                    .as(index.name())
                    .isEqualTo(contents.expected.get(number).total());
            assertThat(index.multikey()).isEqualTo(contents.entries.isMultikey(number));
            assertThat(index.multikeyPaths())
                    .isEqualTo(contents.entries.multikeyPaths(number))
                    .isEqualTo(witnessed.multikeyPaths(number));
        }
        return contents;
    }

    public Fingerprint documents() {
        return documents;
    }

    Fingerprint inOrder() {
        return inOrder;
    }

    long lastRecordId() {
        return lastRecordId;
    }

    @Override
    public void add(byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
        documents = documents.with(new RawDocument(value, valueOffset), false);
        inOrder = inOrder.with(new RawDocument(value, valueOffset), true);
        if (!largeWitnesses.isEmpty()
                && largeWitnesses.remove(Fingerprint.NOTHING.with(new RawDocument(value, valueOffset), false))) {
            witnessed.add(value, valueOffset, 1);
        }
        if (isClustered) {
            entries.addClustered(
                    value, valueOffset, Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength), keyLength);
        } else {
            lastRecordId = unpack(key, keyOffset, keyLength);
            entries.add(value, valueOffset, lastRecordId);
        }
    }

    /** A packed number takes one byte below 64, two below 8,256, and after that a length and then the excess. */
    private static long unpack(byte[] key, int offset, int length) {
        int first = Byte.toUnsignedInt(key[offset]);
        long rest = first < 0xE0 ? first & (first < 0xC0 ? 0x3F : 0x1F) : 0;
        for (int i = 1; i < length; i++) {
            rest = rest << Byte.SIZE | Byte.toUnsignedInt(key[offset + i]);
        }
        return rest + (first < 0xC0 ? 0 : first < 0xE0 ? 64 : 8256);
    }

    private static void scan(Path folder, BuiltTable table, Compressor compressor, EntryVisitor visitor) {
        assertThat(folder.resolve(table.file())).hasSize(table.fileBytes());
        TableReader.scan(folder.resolve(table.file()), compressor, table.checkpoint(), visitor);
    }
}
