package cutline.restore.files;

import cutline.filebuild.BuiltCollection;
import cutline.filebuild.BuiltCollection.BuiltTable;
import cutline.index.IndexSpec;
import cutline.past.Name;
import cutline.wiredtiger.swap.PreparedIndex;
import cutline.wiredtiger.swap.PreparedTable;
import cutline.wiredtiger.swap.Replacement;
import cutline.wiredtiger.swap.StoredCollection;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;

/** A build's files, as a swap takes them. {@code files} is the build's folder. */
public final class BuiltTables {
    private BuiltTables() {}

    /** A member that builds no indexes takes only those that it has. */
    public static Replacement replacing(Name name, StoredCollection stored, BuiltCollection built, Path files) {
        Map<String, PreparedIndex> indexes = built.indexes().stream()
                .filter(index ->
                        stored.indexes().stream().anyMatch(own -> own.name().equals(index.name())))
                .collect(Collectors.toMap(
                        index -> index.name(),
                        index -> new PreparedIndex(
                                table(index.table(), files),
                                IndexSpec.of(index.spec()).formatVersion())));
        return new Replacement(
                name.toString(),
                built.documents(),
                built.bytes(),
                built.compressor(),
                table(built.records(), files),
                indexes);
    }

    public static PreparedTable table(BuiltTable table, Path files) {
        return new PreparedTable(files.resolve(table.file()), table.checkpoint());
    }
}
