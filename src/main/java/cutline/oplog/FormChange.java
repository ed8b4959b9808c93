package cutline.oplog;

import com.google.common.base.Preconditions;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEdit;
import cutline.run.Version;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonDocument;

/**
 * A time series becomes viewless, or stops being so, when the feature compatibility version changes. Its buckets stay, so it is
 * stored as a rename. The server also removes or makes the view, with no oplog entry for that.
 */
public record FormChange(String db, BsonDocument command) {
    static final String COMMAND = CatalogEdit.CHANGE_OF_FORM;

    private static final String UPGRADE = "isUpgrade";
    private static final String NO_VIEW = "skipViewCreation";

    public FormChange {
        Preconditions.checkArgument(
                command.isString(COMMAND)
                        && command.isBoolean(UPGRADE)
                        && Set.of(COMMAND, UPGRADE, NO_VIEW).containsAll(command.keySet()),
                "unknown command %s on %s",
                command.keySet(),
                db);
    }

    /** Empty unless {@code version} was made by {@link #asRename}. */
    public static Optional<FormChange> of(Version version) {
        if (!CatalogEdit.isRename(version)) {
            return Optional.empty();
        }
        RawDocument rename = RawDocument.of(version.body());
        String from = rename.first().string();
        return Optional.ofNullable(rename.find(COMMAND))
                .map(Field::document)
                .map(logged -> new FormChange(from.substring(0, from.indexOf('.')), logged.decode()));
    }

    /** The name that applications use. */
    public String series() {
        return Fields.text(command, COMMAND);
    }

    public boolean removesView() {
        return command.getBoolean(UPGRADE).getValue();
    }

    /** Only the database's primary shard has the view. */
    public boolean makesView() {
        return !removesView() && !Fields.flag(command, NO_VIEW, false);
    }

    BsonDocument asRename() {
        String viewless = db + "." + series();
        String buckets = db + "." + Namespaces.BUCKETS_PREFIX + series();
        return removesView()
                ? Fields.of("renameCollection", buckets, "to", viewless, "stayTemp", true, COMMAND, command)
                : Fields.of("renameCollection", viewless, "to", buckets, "stayTemp", true, COMMAND, command);
    }
}
