package cutline.inspect;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.InsertionOrder;
import cutline.past.ViewAt;
import cutline.run.Cursor;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.LongConsumer;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;

/** Writes collections and views into a folder laid out as {@code mongodump} does it. */
public record Export(ClusterAt cluster, Path folder, LongConsumer onBytes) {
    private static final String PARTIAL = ".partial";
    private static final int COLLECTIONS_AT_ONCE = 4;
    private static final int BUFFER_BYTES = 1 << 20;
    private static final JsonWriterSettings CANONICAL =
            JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();

    /**
     * Returns the number of documents written. A dump that was cut short would load without complaint, so its databases
     * stay a level down, where {@code mongorestore} does not look, until all are whole.
     */
    public long write(List<CollectionAt> collections, List<ViewAt> views) {
        try {
            if (!MoreFiles.listFiles(Files.createDirectories(folder)).isEmpty()) {
                throw new Refused(folder + " is not empty; choose a new folder");
            }
            Path partial = Files.createDirectory(folder.resolve(PARTIAL));
            try {
                views.forEach(view -> writeMetadata(view.db(), view.name(), "view", view.options(), List.of()));
                List<Long> documents = Parallel.map(COLLECTIONS_AT_ONCE, collections, this::write);
                for (Path database : MoreFiles.listFiles(partial)) {
                    Files.move(database, folder.resolve(database.getFileName()));
                }
                return documents.stream().mapToLong(Long::longValue).sum();
            } finally {
                MoreFiles.deleteRecursively(partial, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw cannotWrite("a dump", e);
        }
    }

    private long write(CollectionAt collection) {
        if (collection.isTimeSeries()) {
            TimeSeries series = new TimeSeries(collection);
            writeMetadata(collection.db(), collection.visibleName(), "timeseries", series.options(), series.indexes());
        } else {
            writeMetadata(collection.db(), collection.name(), "collection", collection.options(), collection.indexes());
        }
        long documents = 0;
        try (OutputStream out = open(collection.db(), collection.name(), ".bson")) {
            for (Part part : collection.parts()) {
                try (Cursor<Folded> cursor = inLoadOrder(collection, part)) {
                    for (; cursor.hasNext(); documents++) {
                        byte[] document = cursor.next().bytes();
                        out.write(document);
                        onBytes.accept(document.length);
                    }
                }
            }
        } catch (IOException e) {
            throw cannotWrite(collection.namespace(), e);
        }
        return documents;
    }

    private Cursor<Folded> inLoadOrder(CollectionAt collection, Part part) {
        Cursor<Folded> documents = cluster.documents(collection, part);
        return collection.isCapped() ? InsertionOrder.of(documents) : documents;
    }

    private void writeMetadata(String db, String name, String type, BsonDocument options, List<BsonDocument> indexes) {
        BsonDocument metadata = new BsonDocument("options", options)
                .append("indexes", new BsonArray(indexes))
                .append("collectionName", new BsonString(name))
                .append("type", new BsonString(type));
        try (OutputStream out = open(db, name, ".metadata.json")) {
            out.write(metadata.toJson(CANONICAL).getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw cannotWrite(db + "." + name, e);
        }
    }

    private OutputStream open(String db, String name, String suffix) throws IOException {
        Path file = Files.createDirectories(folder.resolve(PARTIAL).resolve(db))
                .resolve(URLEncoder.encode(name, StandardCharsets.UTF_8) + suffix);
        return new BufferedOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW), BUFFER_BYTES);
    }

    private Failure cannotWrite(String what, IOException cause) {
        return new Failure("cannot write " + what + " into " + folder + ": " + cause, cause);
    }
}
