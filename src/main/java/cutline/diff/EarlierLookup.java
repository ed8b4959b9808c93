package cutline.diff;

import cutline.base.Failure;
import cutline.bson.Ids;
import cutline.diff.KeyChange.Left;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt.Part;
import cutline.run.Cursor;
import cutline.run.Key;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Looks up what some changed keys of one collection held at the time restored, for the shard that must hold it now. */
final class EarlierLookup {
    private final ClusterAt past;
    private final OwnedRanges share;
    private final Consumer<Repair> out;
    private final List<KeyChange> sorted;
    private final List<Key> keys;
    private final Map<Key, KeyChange> changes = new HashMap<>();
    private final Set<Key> answered = new HashSet<>();
    private boolean duplicateIds;

    EarlierLookup(ClusterAt past, OwnedRanges share, List<KeyChange> sorted, Consumer<Repair> out) {
        this.past = past;
        this.share = share;
        this.out = out;
        this.sorted = sorted;
        this.keys = sorted.stream().map(KeyChange::key).toList();
        sorted.forEach(change -> changes.put(change.key(), change));
    }

    /** False if two shards each had a document with one id, and both would now belong on {@code shard}. */
    boolean run(String shard, StandIn standIn) {
        new EarlierDocuments(past.group(shard), standIn).visit(share.collection(), sorted, this::considerOwn);
        for (Part donor : share.donors()) {
            visit(past.lookup(share.collection().then(), donor, keys), document -> {
                if (share.ownsNow().test(document.bytes())) {
                    answer(changeOf(document.key()).wanting(document.bytes()));
                }
            });
        }
        changes.values().stream()
                .filter(change -> !answered.contains(change.key()) && change.left() != Left.UNTOUCHED)
                .forEach(change -> out.accept(change.wantingNothing(idOf(change), share.ownsNow())));
        return !duplicateIds;
    }

    boolean meetsLargeDocuments(String shard) {
        return Stream.concat(Stream.of(shard), share.donors().stream().map(Part::shard))
                .anyMatch(source -> past.group(source).hasLargeDocuments(keys));
    }

    /** Orphans count here too: the log gives no id with a delete or an edit, and one may have come to be owned. */
    private void considerOwn(Key key, byte[] bytes) {
        KeyChange change = changeOf(key);
        boolean ownsNow = share.ownsNow().test(bytes);
        boolean untouched = change.left() == Left.UNTOUCHED;
        boolean erased = past.erasedFrom(share.collection().then()).contains(key);
        if (ownsNow && !erased && share.ownedThen().test(bytes)) {
            answer(untouched ? new Repair(change.key(), true, bytes, Repair.Action.NONE) : change.wanting(bytes));
        } else if (untouched && ownsNow) {
            changes.put(key, change.leaving(Left.EDITED, Ids.only(bytes)));
        } else if (!untouched && change.body().length == 0) {
            changes.put(key, change.leaving(change.left(), Ids.only(bytes)));
        }
    }

    private void answer(Repair repair) {
        if (answered.add(repair.key())) {
            out.accept(repair);
        } else {
            duplicateIds = true;
        }
    }

    private byte[] idOf(KeyChange change) {
        if (change.body().length == 0) {
            throw new Failure(
                    "the log changes a document of " + share.collection().name()
                            + " that the store never held; run 'cutline verify', and use --method load");
        }
        return Ids.only(change.body());
    }

    private KeyChange changeOf(Key key) {
        return Objects.requireNonNull(changes.get(key));
    }

    private static void visit(Cursor<Folded> documents, Consumer<Folded> visitor) {
        try (documents) {
            documents.forEachRemaining(visitor);
        }
    }
}
