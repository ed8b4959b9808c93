package cutline.restore.files.member;

import cutline.filebuild.BuiltCollection;
import cutline.filebuild.BuiltCollection.BuiltIndex;
import cutline.filebuild.BuiltFiles;
import cutline.fold.Definitions;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.FileSwapPlan.Destination;
import cutline.restore.files.member.MemberDisk.Locked;
import cutline.restore.files.member.MemberServer.CollectionStats;
import cutline.wiredtiger.swap.StoredCollection;
import cutline.wiredtiger.swap.StoredIndex;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Compares a member with the files that were built for it: its stopped folder before the swap, and its server afterwards. */
record FileSwapChecks(FileSwapPlan plan, BuiltFiles files) {
    /** The parts of a definition that decide what its table holds. */
    private static final List<String> INDEX_FIELDS = List.of("key", "unique", "sparse", "partialFilterExpression");

    sealed interface Verdict {}

    record Right() implements Verdict {}

    record Wrong(String how) implements Verdict {}

    /** A collection no longer has its staging name, so clients may have written to it. */
    record Gone() implements Verdict {}

    /**
     * This is the fence against a stale agent, and uses nothing but the folder. A collection that still has its staging name
     * there holds no live data, and whatever the oplog has after the checkpoint is applied to the new files.
     */
    Optional<String> whyNotSwap(Locked folder) {
        if (!files.digest().equals(plan.digest())) {
            return Optional.of("its files are not those that the group agreed on");
        }
        if (folder.hasUnstartedSwap()) {
            return Optional.of("it has not been started since its last swap");
        }
        if (plan.tripwireAt().isAfter(folder.checkpointTime())) {
            return Optional.of("its last checkpoint is from before the staging collections were ready");
        }
        if (!folder.hasBallast(plan.operation())) {
            return Optional.of("it has its files already, or the restore has ended");
        }
        return plan.collections().stream()
                .flatMap(collection ->
                        whyNotSwap(collection, folder).map(why -> collection.built() + " " + why).stream())
                .findFirst();
    }

    /** For a member whose tripwire has no ballast. */
    Verdict verify(MemberServer server) {
        Iterator<Optional<CollectionStats>> found =
                server.collectionStats(plan.collections()).iterator();
        Destination tripwire = plan.tripwire();
        for (Destination collection : plan.collections()) {
            Optional<CollectionStats> collectionStats = found.next();
            if (collectionStats.isEmpty()) {
                return new Gone();
            }
            // The arm changes the tripwire's size.
            if (!collection.equals(tripwire)) {
                Optional<String> difference = difference(collectionStats.get(), files.collection(collection.built()));
                if (difference.isPresent()) {
                    return new Wrong(collection.built() + " " + difference.get());
                }
            }
        }
        return new Right();
    }

    private Optional<String> whyNotSwap(Destination collection, Locked folder) {
        Optional<StoredCollection> stored = folder.collection(collection.name());
        if (stored.isEmpty() || !stored.get().uuid().equals(collection.uuid())) {
            return Optional.of("is no longer being staged");
        }
        if (!Objects.equals(
                stored.get().options().get("collation"), collection.options().get("collation"))) {
            return Optional.of("has another collation");
        }
        BuiltCollection built = files.collection(collection.built());
        for (StoredIndex index : stored.get().indexes()) {
            if (!index.ready()
                    || builtAs(index, built)
                            .filter(own -> isSame(index.spec(), own.spec()))
                            .isEmpty()) {
                return Optional.of("has an index that was not built, " + index.name());
            }
        }
        return unmarkedArrays(stored.get(), built);
    }

    private static Optional<String> difference(CollectionStats collectionStats, BuiltCollection built) {
        if (collectionStats.documents() != built.documents() || collectionStats.bytes() != built.bytes()) {
            return Optional.of("has %d documents of %d bytes, and %d of %d were built"
                    .formatted(collectionStats.documents(), collectionStats.bytes(), built.documents(), built.bytes()));
        }
        return unmarkedArrays(collectionStats.stored(), built);
    }

    /** Queries would give wrong answers with no error. A mark too many is harmless. */
    private static Optional<String> unmarkedArrays(StoredCollection stored, BuiltCollection built) {
        return stored.indexes().stream()
                .filter(index -> builtAs(index, built)
                        .filter(own -> !marksAll(index, own))
                        .isPresent())
                .findAny()
                .map(index -> "does not mark all the arrays in its index " + index.name());
    }

    private static Optional<BuiltIndex> builtAs(StoredIndex index, BuiltCollection built) {
        return built.indexes().stream()
                .filter(own -> own.name().equals(index.name()))
                .findAny();
    }

    private static boolean isSame(BsonDocument stored, BsonDocument built) {
        return List.copyOf(stored.getDocument("key").keySet())
                        .equals(List.copyOf(built.getDocument("key").keySet()))
                && Definitions.sameValue(Definitions.collation(stored), Definitions.collation(built))
                && INDEX_FIELDS.stream().allMatch(field -> isSame(stored.get(field), built.get(field)));
    }

    /** The server may store a flag as a number, or leave out one that is off. */
    private static boolean isSame(@Nullable BsonValue stored, @Nullable BsonValue built) {
        return (stored instanceof BsonDocument || built instanceof BsonDocument)
                ? Objects.equals(stored, built)
                : isOn(stored) == isOn(built);
    }

    private static boolean isOn(@Nullable BsonValue flag) {
        return flag != null
                && (flag.isNumber()
                        ? flag.asNumber().doubleValue() != 0
                        : flag.asBoolean().getValue());
    }

    private static boolean marksAll(StoredIndex index, BuiltIndex built) {
        // An index that keeps no paths counts every one as an array once it is multikey.
        return (index.multikey() || !built.multikey())
                && (index.multikeyPaths().isEmpty()
                        || built.multikeyPaths().entrySet().stream()
                                .allMatch(path -> marksAll(index.multikeyPaths().get(path.getKey()), path.getValue())));
    }

    private static boolean marksAll(@Nullable BsonValue marked, BsonValue needed) {
        byte[] need = needed.asBinary().getData();
        return marked != null
                && IntStream.range(0, need.length)
                        .allMatch(i -> need[i] <= marked.asBinary().getData()[i]);
    }
}
