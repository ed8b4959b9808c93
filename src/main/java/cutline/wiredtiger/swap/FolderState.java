package cutline.wiredtiger.swap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import cutline.base.ClusterTime;
import cutline.base.Lossless;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.wiredtiger.Compressor;
import cutline.wiredtiger.CorruptFile;
import cutline.wiredtiger.EntrySum;
import cutline.wiredtiger.EntryVisitor;
import cutline.wiredtiger.TableConfig;
import cutline.wiredtiger.TableReader;
import cutline.wiredtiger.TableSum;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.bson.BsonDocument;

/**
 * What a stopped member's files say, as of their last checkpoint. They may also show changes that came after
 * {@link #checkpointTime}. Every method throws {@link Refused} if a file cannot be understood.
 */
public final class FolderState {
    static final String FILE_ROW = "file:";

    private final Path data;
    /** WiredTiger's metadata. Each character stands for one byte, so that rows can be written back as they were. */
    private final NavigableMap<String, String> metadata = new TreeMap<>();

    private final Map<String, byte[]> catalog = new HashMap<>();

    private FolderState(Path data) {
        this.data = data;
    }

    /** The turtle file names the metadata's checkpoint, and the metadata names every other table's. */
    static FolderState read(Path data) {
        FolderState state = new FolderState(data);
        state.scan(
                ServerFiles.METADATA,
                state.readTurtle(),
                (key, keyAt, keyLength, value, valueAt, valueLength) -> state.metadata.put(
                        terminatedText(key, keyAt, keyLength), terminatedText(value, valueAt, valueLength)));
        state.scan(ServerFiles.CATALOG, (_, _, _, value, at, length) -> {
            BsonDocument entry = Lossless.decode(value, at, length);
            if (entry.isString("ns")) {
                state.catalog.put(Fields.text(entry, "ns"), Arrays.copyOfRange(value, at, at + length));
            }
        });
        return state;
    }

    /** Between a swap and the server's next start, the metadata that counts is in the backup file. */
    static Optional<TableConfig> newestConfig(Path data, String file) {
        Path backup = data.resolve(ServerFiles.BACKUP);
        return Files.exists(backup)
                ? configInText(backup, file)
                : Optional.ofNullable(read(data).metadata.get(FILE_ROW + file)).map(TableConfig::parse);
    }

    /** The server will replay its oplog from here. {@link ClusterTime#MIN} if there is none, as during an initial sync. */
    public ClusterTime checkpointTime() {
        String hex = TableConfig.parse(metadata.getOrDefault("system:checkpoint", ""))
                .value("checkpoint_timestamp");
        return hex.isEmpty() ? ClusterTime.MIN : new ClusterTime(Long.parseUnsignedLong(hex, 16));
    }

    /** If so, no server has started since the last swap, and the tables that it replaced cannot be read. */
    public boolean hasBackupFile() {
        return Files.exists(data.resolve(ServerFiles.BACKUP));
    }

    public Optional<StoredCollection> collection(String namespace) {
        return entry(namespace).map(entry -> StoredCollection.of(entry.getDocument("md")));
    }

    /** Why we cannot write the collection's records as this member has them, if we cannot. */
    public Optional<String> whyNotRecords(String namespace) {
        return config(fileOf(recordsIdent(namespace))).whyNotRecords();
    }

    public Optional<String> whyNotIndex(String namespace, String index, int formatVersion) {
        return config(fileOf(indexIdent(namespace, index))).whyNotIndex(formatVersion);
    }

    /** It reads all of the collection. */
    public TableSum recordSum(String namespace) {
        EntrySum sum = new EntrySum();
        scanRecords(namespace, sum);
        return sum.total();
    }

    /** Empty also if there is no such collection. It reads all of the collection. */
    public Optional<BsonDocument> firstDocument(String namespace) {
        List<BsonDocument> first = new ArrayList<>();
        if (catalog.containsKey(namespace)) {
            scanRecords(namespace, (_, _, _, value, at, length) -> {
                if (first.isEmpty()) {
                    first.add(Lossless.decode(value, at, length));
                }
            });
        }
        return first.stream().findAny();
    }

    public void scanRecords(String namespace, EntryVisitor visitor) {
        scan(fileOf(recordsIdent(namespace)), visitor);
    }

    public void scanIndex(String namespace, String index, EntryVisitor visitor) {
        scan(fileOf(indexIdent(namespace, index)), visitor);
    }

    /** An ident is the name of a table's file, with any subfolders and without the extension. */
    static String fileOf(String ident) {
        return ident + ".wt";
    }

    String recordsIdent(String namespace) {
        return Fields.text(requireEntry(namespace), "ident");
    }

    String indexIdent(String namespace, String index) {
        BsonDocument idents = requireEntry(namespace).getDocument("idxIdent", new BsonDocument());
        if (!idents.isString(index)) {
            throw new Refused(namespace + " has no index " + index + " in " + data);
        }
        return Fields.text(idents, index);
    }

    NavigableMap<String, String> metadata() {
        return Collections.unmodifiableNavigableMap(metadata);
    }

    /** Those that the metadata lists. Some may have been deleted since its checkpoint. */
    List<String> files() {
        return metadata.keySet().stream()
                .filter(key -> key.startsWith(FILE_ROW))
                .map(key -> key.substring(FILE_ROW.length()))
                .toList();
    }

    TableConfig config(String file) {
        String row = metadata.get(FILE_ROW + file);
        if (row == null) {
            throw new Refused("the metadata in " + data + " does not list " + file);
        }
        return TableConfig.parse(row);
    }

    void scan(String file, EntryVisitor visitor) {
        scan(file, config(file), visitor);
    }

    private void scan(String file, TableConfig config, EntryVisitor visitor) {
        if (!Files.exists(data.resolve(file))) {
            throw new Refused(data + " has no " + file);
        }
        try {
            TableReader.scan(
                    data.resolve(file), Compressor.named(config.compressor()), config.value("checkpoint"), visitor);
        } catch (CorruptFile e) {
            throw new Refused(String.valueOf(e.getMessage()));
        }
    }

    private TableConfig readTurtle() {
        Path turtle = data.resolve(ServerFiles.TURTLE);
        if (!Files.exists(turtle) || !Files.exists(data.resolve(ServerFiles.STORAGE))) {
            throw new Refused(data + " has no " + ServerFiles.TURTLE + " or no " + ServerFiles.STORAGE);
        }
        return configInText(turtle, ServerFiles.METADATA)
                .orElseThrow(() -> new Refused(turtle + " has an unknown format"));
    }

    /** Such a listing has each key on one line, and its value on the next. */
    private static Optional<TableConfig> configInText(Path listing, String file) {
        try {
            List<String> lines = Files.readAllLines(listing, ISO_8859_1);
            int row = lines.indexOf(FILE_ROW + file) + 1;
            return row == 0 || row == lines.size() ? Optional.empty() : Optional.of(TableConfig.parse(lines.get(row)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Optional<BsonDocument> entry(String namespace) {
        return Optional.ofNullable(catalog.get(namespace))
                .map(bytes -> RawDocument.of(bytes).decode());
    }

    private BsonDocument requireEntry(String namespace) {
        return entry(namespace).orElseThrow(() -> new Refused("there is no collection " + namespace + " in " + data));
    }

    private static String terminatedText(byte[] bytes, int offset, int length) {
        return new String(bytes, offset, Math.max(0, length - 1), ISO_8859_1);
    }
}
