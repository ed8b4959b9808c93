package cutline.wiredtiger.swap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.MoreFiles;
import cutline.base.ClusterTime;
import cutline.base.Lossless;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.wiredtiger.Compressor;
import cutline.wiredtiger.PartWriter;
import cutline.wiredtiger.TableConfig;
import cutline.wiredtiger.TableDisk;
import cutline.wiredtiger.TableFile;
import cutline.wiredtiger.TableFormat;
import cutline.wiredtiger.swap.FolderChange.FileMove;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Prepares to put new files in place of some of a member's tables, with the counts and metadata that go with them. The
 * journal is left alone: without it the server would number the next one from 1, and skip it after its next crash.
 */
final class TableSwap {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final String PROBE = "cutline.probe";
    private static final String TRUNCATE_AFTER = "oplogTruncateAfterPoint";
    private static final String JOURNAL_FILE = "WiredTigerLog.";

    /** A filesystem commits them together, and the member is down meanwhile. */
    private static final int SYNCS_AT_ONCE = 32;

    private final Path data;
    private final FolderState state;
    /** By the name of the member's file that each replaces. */
    private final Map<String, PreparedTable> tables = new TreeMap<>();

    /** The server's own small tables that are written anew, by their files. */
    private final Map<String, NavigableMap<byte[], byte[]>> rewritten = new TreeMap<>();

    private final NavigableMap<byte[], byte[]> sizes;

    /** Only reads, and refuses whatever does not suit the member. */
    TableSwap(Path data, FolderState state, List<Replacement> replacements, OplogTail tail) {
        this.data = data;
        this.state = state;
        if (state.hasBackupFile()) {
            throw new Refused(data + " has a " + ServerFiles.BACKUP + ", so its server must start before another swap");
        }
        // The server answers counts from this table.
        this.sizes = rewrite(ServerFiles.SIZES);
        if (tail == OplogTail.FETCH_AGAIN) {
            cutOplogAfter(state.checkpointTime());
        }
        replacements.forEach(this::add);
    }

    /** Writes in {@code work}, and changes nothing that the server reads. */
    FolderChange prepare(Path work) throws IOException {
        rewritten.forEach((file, entries) -> tables.put(file, write(file, entries, work)));
        List<FileMove> moves = new ArrayList<>();
        Set<Path> folders = new HashSet<>();
        for (Map.Entry<String, PreparedTable> table : tables.entrySet()) {
            Path prepared = table.getValue().file().toAbsolutePath().normalize();
            Path replaced = data.resolve(table.getKey());
            if (folders.add(replaced.resolveSibling(PROBE))) {
                requireSameFilesystem(work.resolve(PROBE), replaced.resolveSibling(PROBE));
            }
            moves.add(FileMove.of(data, prepared, replaced));
        }
        Parallel.forEach(SYNCS_AT_ONCE, tables.entrySet(), table -> makeFit(table.getValue(), table.getKey()));
        Path backup = work.resolve(ServerFiles.BACKUP);
        writeMetadata(backup);
        ServerFiles.makeLike(backup, data.resolve(ServerFiles.METADATA));
        moves.add(FileMove.of(data, backup, data.resolve(ServerFiles.BACKUP)));
        return new FolderChange(moves, true);
    }

    private void makeFit(PreparedTable table, String replaced) {
        try {
            ServerFiles.makeLike(table.file(), data.resolve(replaced));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot prepare " + table.file() + ": " + e, e);
        }
    }

    private void add(Replacement replacement) {
        String namespace = replacement.namespace();
        String ident = state.recordsIdent(namespace);
        TableConfig records = state.config(FolderState.fileOf(ident));
        addTable(namespace, ident, replacement.records(), records.whyNotRecords());
        if (Compressor.named(records.compressor()) != Compressor.named(replacement.compressor())) {
            throw new Refused(namespace + " is compressed with " + records.compressor()
                    + " on this member, and was built with " + replacement.compressor());
        }
        List<StoredIndex> indexes = state.collection(namespace).orElseThrow().indexes();
        Set<String> names = indexes.stream().map(StoredIndex::name).collect(Collectors.toCollection(TreeSet::new));
        if (!names.equals(replacement.indexes().keySet()) || !indexes.stream().allMatch(StoredIndex::ready)) {
            throw new Refused(
                    namespace + " has or is building the indexes " + names + " on this member, and was built with "
                            + new TreeSet<>(replacement.indexes().keySet()));
        }
        replacement.indexes().forEach((name, index) -> {
            String indexIdent = state.indexIdent(namespace, name);
            Optional<String> whyNot = state.whyNotIndex(namespace, name, index.formatVersion());
            addTable("index " + name + " of " + namespace, indexIdent, index.table(), whyNot);
        });
        sizes.put(
                Lossless.bytes("table:" + ident),
                Lossless.encode(Fields.of("numRecords", replacement.documents(), "dataSize", replacement.bytes())));
    }

    private void addTable(String what, String ident, PreparedTable table, Optional<String> whyNot) {
        if (whyNot.isPresent()) {
            throw new Refused("cannot replace " + what + ": " + whyNot.get());
        }
        String file = FolderState.fileOf(ident);
        for (Path needed : List.of(table.file(), data.resolve(file))) {
            if (!Files.isRegularFile(needed)) {
                throw new Refused("cannot replace " + what + ": " + needed + " is missing");
            }
        }
        tables.put(file, table);
    }

    private NavigableMap<byte[], byte[]> rewrite(String file) {
        NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
        state.scan(
                file,
                (key, keyAt, keyLength, value, valueAt, valueLength) -> entries.put(
                        Arrays.copyOfRange(key, keyAt, keyAt + keyLength),
                        Arrays.copyOfRange(value, valueAt, valueAt + valueLength)));
        rewritten.put(file, entries);
        return entries;
    }

    /** By the server's own note of where its oplog may have holes after a crash. */
    void cutOplogAfter(ClusterTime time) {
        String namespace = "local.replset." + TRUNCATE_AFTER;
        state.firstDocument(namespace).ifPresent(note -> {
            byte[] changed = Lossless.encode(note.append(TRUNCATE_AFTER, time.bson()));
            rewrite(FolderState.fileOf(state.recordsIdent(namespace))).replaceAll((_, _) -> changed);
        });
    }

    private PreparedTable write(String name, NavigableMap<byte[], byte[]> entries, Path work) {
        Path file = work.resolve(Path.of(name).getFileName());
        TableFormat format =
                TableFormat.records(Compressor.named(state.config(name).compressor()));
        try (TableDisk disk = new TableDisk(1, BUFFER_BYTES);
                TableFile table = TableFile.create(file, format, disk)) {
            PartWriter writer = new PartWriter();
            writer.begin(table);
            entries.forEach((key, value) -> writer.add(key, 0, key.length, value, 0, value.length));
            writer.end();
            return new PreparedTable(file, table.finish().checkpoint());
        }
    }

    /** A replaced table keeps its id, and changes only its checkpoint. Of those, the journal covers only the rewritten ones. */
    private void writeMetadata(Path file) throws IOException {
        NavigableMap<String, String> rows = new TreeMap<>(state.metadata());
        tables.forEach((name, table) -> rows.put(
                FolderState.FILE_ROW + name,
                state.config(name).with("checkpoint", table.checkpoint()).toString()));
        // After a crash the server would replay their old entries over the new ones.
        for (String name : rewritten.keySet()) {
            String row = FolderState.FILE_ROW + name;
            rows.put(
                    row,
                    TableConfig.parse(Objects.requireNonNull(rows.get(row)))
                            .with("checkpoint_lsn", endOfJournal())
                            .toString());
        }
        for (String listed : state.files()) {
            if (Files.notExists(data.resolve(listed))) {
                String ident = listed.replaceFirst("\\.wt$", "");
                List.of(FolderState.FILE_ROW + listed, "table:" + ident, "colgroup:" + ident)
                        .forEach(rows::remove);
            }
        }
        try (Writer out = Files.newBufferedWriter(file, ISO_8859_1)) {
            for (Map.Entry<String, String> row : rows.entrySet()) {
                out.write(row.getKey() + "\n" + row.getValue() + "\n");
            }
        }
    }

    /** A server begins a new file at each start, so all that it writes from then on comes after this. */
    private String endOfJournal() throws IOException {
        Path last = MoreFiles.listFiles(data.resolve(ServerFiles.JOURNAL)).stream()
                .filter(file -> file.getFileName().toString().startsWith(JOURNAL_FILE))
                .max(Comparator.naturalOrder())
                .orElseThrow(() -> new Refused(data + " has no journal"));
        long number = Long.parseLong(last.getFileName().toString().substring(JOURNAL_FILE.length()));
        return "(" + number + "," + Files.size(last) + ")";
    }

    /** Only a trial tells: two mounts of one device cannot rename between them either. */
    private static void requireSameFilesystem(Path probe, Path target) throws IOException {
        try {
            Files.delete(Files.move(Files.write(probe, new byte[0]), target, StandardCopyOption.ATOMIC_MOVE));
        } catch (AtomicMoveNotSupportedException _) {
            throw new Refused(target.getParent() + " is on another filesystem than the prepared files");
        }
    }
}
