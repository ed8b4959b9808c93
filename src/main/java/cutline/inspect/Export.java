package cutline.inspect;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Striped;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.InsertionOrder;
import cutline.past.LostOrder;
import cutline.past.ViewAt;
import cutline.run.Cursor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.LongConsumer;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;

/** Writes collections and views into a folder laid out as {@code mongodump} does it. */
public record Export(ClusterAt cluster, Path folder, LongConsumer onBytes) {
    private static final String PARTIAL = ".partial";
    private static final int BUFFER_BYTES = 1 << 20;
    private static final String DOCUMENTS = ".bson";
    private static final Striped<Lock> APPENDING = Striped.lock(64);
    private static final JsonWriterSettings CANONICAL =
            JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();

    /**
     * Returns the number of documents written. A dump that was cut short would load without complaint, so its databases
     * stay a level down, where {@code mongorestore} does not look, until all are whole. Where a collection's order
     * is lost it fails only after that, so that every document can still be had.
     */
    public long write(List<CollectionAt> collections, List<ViewAt> views) {
        try {
            if (!MoreFiles.listFiles(Files.createDirectories(folder)).isEmpty()) {
                throw new Refused(folder + " is not empty; choose a new folder");
            }
            Path partial = Files.createDirectory(folder.resolve(PARTIAL));
            try {
                views.forEach(view -> writeMetadata(view.db(), view.name(), "view", view.options(), List.of()));
                collections.forEach(this::begin);
                Set<String> unordered = ConcurrentHashMap.newKeySet();
                long documents = Piece.sum(cluster, collections, piece -> write(piece, unordered));
                for (Path database : MoreFiles.listFiles(partial)) {
                    Files.move(database, folder.resolve(database.getFileName()));
                }
                if (!unordered.isEmpty()) {
                    throw new Failure("every document is in " + folder + ", but " + LostOrder.describe(unordered));
                }
                return documents;
            } finally {
                MoreFiles.deleteRecursively(partial, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw cannotWrite("a dump", e);
        }
    }

    private void begin(CollectionAt collection) {
        if (collection.isTimeSeries()) {
            TimeSeries series = new TimeSeries(collection);
            writeMetadata(collection.db(), collection.visibleName(), "timeseries", series.options(), series.indexes());
        } else {
            writeMetadata(collection.db(), collection.name(), "collection", collection.options(), collection.indexes());
        }
        create(collection.db(), collection.name(), DOCUMENTS, new byte[0]);
    }

    private long write(Piece piece, Set<String> unordered) {
        long documents = 0;
        ByteArrayOutputStream buffer = new ByteArrayOutputStream();
        try (Cursor<Folded> cursor = piece.inLoadOrder()) {
            for (; cursor.hasNext(); documents++) {
                buffer.writeBytes(cursor.next().bytes());
                if (buffer.size() >= BUFFER_BYTES || !cursor.hasNext()) {
                    append(piece.collection(), buffer);
                }
            }
            if (InsertionOrder.isLostIn(cursor)) {
                unordered.add(piece.collection().namespace());
            }
        }
        return documents;
    }

    /** A collection's pieces take turns, each with whole documents. */
    private void append(CollectionAt collection, ByteArrayOutputStream buffer) {
        Path file = file(collection.db(), collection.name(), DOCUMENTS);
        Lock turn = APPENDING.get(file);
        turn.lock();
        try (OutputStream out = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
            buffer.writeTo(out);
        } catch (IOException e) {
            throw cannotWrite(collection.namespace(), e);
        } finally {
            turn.unlock();
        }
        onBytes.accept(buffer.size());
        buffer.reset();
    }

    private void writeMetadata(String db, String name, String type, BsonDocument options, List<BsonDocument> indexes) {
        BsonDocument metadata = new BsonDocument("options", options)
                .append("indexes", new BsonArray(indexes))
                .append("collectionName", new BsonString(name))
                .append("type", new BsonString(type));
        create(db, name, ".metadata.json", metadata.toJson(CANONICAL).getBytes(StandardCharsets.UTF_8));
    }

    private void create(String db, String name, String suffix, byte[] bytes) {
        Path file = file(db, name, suffix);
        try {
            MoreFiles.createParentDirectories(file);
            Files.write(file, bytes, StandardOpenOption.CREATE_NEW);
        } catch (IOException e) {
            throw cannotWrite(db + "." + name, e);
        }
    }

    private Path file(String db, String name, String suffix) {
        return folder.resolve(PARTIAL).resolve(db).resolve(URLEncoder.encode(name, StandardCharsets.UTF_8) + suffix);
    }

    private Failure cannotWrite(String what, IOException cause) {
        return new Failure("cannot write " + what + " into " + folder + ": " + cause, cause);
    }
}
