package cutline.log;

import static java.util.Objects.requireNonNull;

import cutline.base.ClusterTime;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEdit;
import cutline.fold.CatalogEntry;
import cutline.mongo.NoOp;
import cutline.oplog.ExcludedNames;
import cutline.run.Key;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a working collection whole when it takes a name that is kept, if the log or a copy may have left it out in doubt. All its
 * writes are logged again at the time of the rename, and its catalog entry without the mark. To do so for one that is whole already
 * changes nothing, so a new holder needs no record of what the last one decided.
 */
final class KeptOutputs {
    private final ExcludedNames excluded;
    private final History history;

    /** The catalog keys of the working collections of which nothing has been left out. */
    private final Set<Key> whole = new HashSet<>();

    interface History {
        /** Gives every version of the collection from its creation until {@code before}, in order. False, with none, if it cannot. */
        boolean replay(UUID collection, ClusterTime before, Consumer<Version> out);
    }

    /** @param unmarked the collections that are known to be whole at the end of the stored log */
    KeptOutputs(ExcludedNames excluded, List<CatalogEntry> unmarked, History history) {
        this.excluded = excluded;
        this.history = history;
        unmarked.forEach(this::noteWhole);
    }

    void accept(byte[] entry) {
        if (!whole.isEmpty()) {
            NoOp.leftOutBy(RawDocument.of(entry)).map(Key::ofCatalogEntry).ifPresent(whole::remove);
        }
    }

    /** Passes {@code version} on, after what must come before it. */
    void accept(Version version, Consumer<Version> out) {
        if (excluded.names().isEmpty() || !version.key().collection().equals(Key.CATALOG)) {
            out.accept(version);
            return;
        }
        if (version.kind() == Kind.INSERT) {
            noteWhole(CatalogEntry.fromBytes(version.body()));
        } else if (version.kind() == Kind.DELETE || CatalogEdit.isExclusion(version)) {
            whole.remove(version.key());
        } else if (isRenameToKeptName(version) && !whole.remove(version.key())) {
            new Replay(version, out).run();
            return;
        }
        out.accept(version);
    }

    private void noteWhole(CatalogEntry entry) {
        if (excluded.mayAwaitRename(entry.namespace())) {
            whole.add(entry.key());
        }
    }

    private boolean isRenameToKeptName(Version edit) {
        RawDocument command = RawDocument.of(edit.body());
        Field first = command.first();
        return first.name().equals("renameCollection")
                && excluded.mayAwaitRename(first.string())
                && !excluded.contains(command.require("to").string());
    }

    private final class Replay {
        private final Version rename;
        private final UUID collection;
        private final Consumer<Version> out;
        private byte @Nullable [] entry;
        private long ordinal;

        Replay(Version rename, Consumer<Version> out) {
            this.rename = rename;
            this.collection = rename.key().catalogued();
            this.out = out;
            this.ordinal = rename.ordinal();
        }

        void run() {
            if (history.replay(collection, rename.time(), this::accept)) {
                emit(rename.key(), Kind.REPLACE, requireNonNull(entry));
            }
            emit(rename.key(), rename.kind(), rename.body());
        }

        private void accept(Version earlier) {
            if (earlier.key().equals(rename.key())) {
                entry = entry == null ? earlier.body() : CatalogEdit.apply(entry, earlier.body());
            } else if (earlier.key().collection().equals(collection)) {
                emit(earlier.key(), earlier.kind(), earlier.body());
            }
        }

        private void emit(Key key, Kind kind, byte[] body) {
            out.accept(new Version(key, rename.time(), ordinal++, kind, body));
        }
    }
}
