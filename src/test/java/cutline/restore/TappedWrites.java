package cutline.restore;

import cutline.bson.RawDocument;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.bson.BsonArray;
import org.bson.BsonDocument;

/** The write commands among the wire messages that one test sent, fit to be sent again to any database. */
record TappedWrites(List<BsonDocument> commands) {
    private static final int OP_MSG = 2013;
    private static final int OP_CODE_AT = 12;
    private static final int SECTIONS_AT = 20;
    private static final Set<String> UPDATES = Set.of("update", "findAndModify");
    private static final Set<String> OTHER_WRITES =
            Set.of("insert", "delete", "create", "createIndexes", "dropIndexes", "collMod", "drop");
    private static final Set<String> OF_ITS_SESSION = Set.of(
            "$db",
            "$clusterTime",
            "$readPreference",
            "lsid",
            "txnNumber",
            "startTransaction",
            "autocommit",
            "readConcern");

    static TappedWrites in(Path file) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            ByteBuffer wire = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
            List<BsonDocument> commands = new ArrayList<>();
            for (int at = 0; at < wire.limit(); at += wire.getInt(at)) {
                if (wire.getInt(at + OP_CODE_AT) == OP_MSG) {
                    commands.add(command(bytes, wire, at + SECTIONS_AT, at + wire.getInt(at)));
                }
            }
            commands.removeIf(command ->
                    !UPDATES.contains(command.getFirstKey()) && !OTHER_WRITES.contains(command.getFirstKey()));
            commands.forEach(command -> command.keySet().removeAll(OF_ITS_SESSION));
            return new TappedWrites(commands);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Inserts are logged as they are stored, so a test with nothing else shows little. */
    boolean hasUpdates() {
        return commands.stream().anyMatch(command -> UPDATES.contains(command.getFirstKey()));
    }

    /** The body comes first. Any other section is a name and the documents of that field. */
    private static BsonDocument command(byte[] bytes, ByteBuffer wire, int start, int end) {
        BsonDocument command = new RawDocument(bytes, start + 1).decode();
        for (int section = start + 1 + wire.getInt(start + 1); section < end; section += 1 + wire.getInt(section + 1)) {
            StringBuilder name = new StringBuilder();
            int at = section + 1 + Integer.BYTES;
            for (; wire.get(at) != 0; at++) {
                name.append((char) wire.get(at));
            }
            BsonArray documents = new BsonArray();
            for (at++; at < section + 1 + wire.getInt(section + 1); at += wire.getInt(at)) {
                documents.add(new RawDocument(bytes, at).decode());
            }
            command.put(name.toString(), documents);
        }
        return command;
    }
}
