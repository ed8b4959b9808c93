package cutline.restore.documents;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import cutline.archive.ArchiveView;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.Definitions;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/**
 * Which live documents give way to which of the backup's. A live one with the same {@code _id} and another shard key may
 * be another tenant's, so it goes only if the log shows that an update took the document there.
 */
final class Exchange {
    /** The documents are all held for one transaction, which a server's cache must hold too. */
    private static final long MOST_BYTES = 64_000_000;

    private final ClusterAt past;
    private final CollectionAt collection;

    private final Set<String> liveKey = new LinkedHashSet<>();
    private final Set<String> eitherKey = new LinkedHashSet<>();
    private final Supplier<Optional<ArchiveView>> log;

    private final Set<DocumentKey> outgoing = new LinkedHashSet<>();
    private final Map<DocumentKey, RawBsonDocument> incoming = new LinkedHashMap<>();
    /** The live documents that have each id. */
    private final Map<BsonValue, Set<DocumentKey>> seen = new LinkedHashMap<>();

    private final Set<BsonDocument> undo = new LinkedHashSet<>();
    private long incomingBytes;

    /** {@code log} waits for the cluster's own store to reach the present, if it ever will. */
    Exchange(
            Hosts hosts,
            ClusterAt past,
            CollectionAt collection,
            List<BsonDocument> asked,
            Supplier<Optional<ArchiveView>> log) {
        this.past = past;
        this.collection = collection;
        this.log = log;
        Name name = new Name(collection.db(), collection.name());
        hosts.config("collections", Fields.of("_id", name))
                .forEach(tracked -> liveKey.addAll(tracked.getDocument("key").keySet()));
        eitherKey.addAll(liveKey);
        eitherKey.addAll(shardKey(collection));
        for (BsonDocument fields : asked) {
            DocumentKey key = new DocumentKey(fields);
            add(
                    key,
                    seen.computeIfAbsent(
                            key.id(), id -> keysOf(id, hosts.router().all(name.db(), findKeysOf(id)))));
        }
    }

    /** The document that {@code key} stood for, if any. It is refused if there were several. */
    static Optional<RawBsonDocument> stored(ClusterAt past, CollectionAt collection, DocumentKey key) {
        List<RawBsonDocument> found = past.find(collection, List.of(key.id())).stream()
                .map(document -> new RawBsonDocument(document.bytes()))
                .filter(document -> key.matches(document))
                .toList();
        if (found.size() > 1) {
            throw new Refused(found.size() + " documents of " + collection.namespace() + " matched " + key.option()
                    + ", on different shards; choose "
                    + found.stream()
                            .map(document -> DocumentKey.of(document, shardKey(collection))
                                    .option())
                            .collect(Collectors.joining(" or ")));
        }
        return found.stream().findFirst();
    }

    /** A filter for each live document that is to go. */
    List<BsonDocument> outgoing() {
        return outgoing.stream().map(key -> key.filter(liveKey)).toList();
    }

    List<RawBsonDocument> incoming() {
        return List.copyOf(incoming.values());
    }

    /** The command that finds the live documents with an id, each with no more than its keys. */
    BsonDocument findKeysOf(BsonValue id) {
        BsonDocument fields = new BsonDocument();
        eitherKey.forEach(path ->
                fields.putAll(Fields.of(Splitter.on('.').splitToList(path).getFirst(), 1)));
        fields.putAll(Fields.of(DocumentKey.ID, 1));
        return Fields.of(
                "find",
                collection.name(),
                "filter",
                Fields.of(DocumentKey.ID, Fields.of("$eq", id)),
                "projection",
                fields,
                "batchSize",
                Integer.MAX_VALUE);
    }

    /** Whether, with the {@link #outgoing} ones deleted, {@code find} gives just the other documents that were seen. */
    boolean leaves(Function<BsonValue, List<BsonDocument>> find) {
        return seen.entrySet().stream()
                .allMatch(id ->
                        keysOf(id.getKey(), find.apply(id.getKey())).equals(Sets.difference(id.getValue(), outgoing)));
    }

    /** What to name, for the moment before, to take this back. */
    List<BsonDocument> undo() {
        return List.copyOf(undo);
    }

    /** A collation may have found other spellings too. */
    private Set<DocumentKey> keysOf(BsonValue id, List<BsonDocument> found) {
        return found.stream()
                .map(document -> DocumentKey.of(document, eitherKey))
                .filter(key -> Definitions.sameValue(key.id(), id))
                .collect(ImmutableSet.toImmutableSet());
    }

    private void add(DocumentKey key, Set<DocumentKey> live) {
        Optional<RawBsonDocument> wanted = stored(past, collection, key);
        wanted.ifPresent(document -> requireShardable(key, document));
        DocumentKey then =
                wanted.map(document -> DocumentKey.of(document, eitherKey)).orElse(key);
        List<DocumentKey> own = successors(then, wanted.isPresent(), live);
        if (own.size() > 1) {
            throw new Refused(own.size() + " live documents match " + key.option() + "; add their shard key to it");
        }
        if (own.isEmpty() && !live.isEmpty() && key.isPlain()) {
            throw new Refused("the live document of " + key.option() + " has another shard key, and the log does not"
                    + " show it to be the same one; delete it first if it is to go, or put this one back beside it with "
                    + then.option());
        }
        outgoing.addAll(own);
        wanted.ifPresent(document -> {
            incomingBytes += incoming.put(then, document) == null
                    ? RawDocument.of(document).length()
                    : 0;
            if (incomingBytes > MOST_BYTES) {
                throw new Refused("these documents come to more than " + Units.bytes(MOST_BYTES)
                        + ", the most for one transaction; name fewer at a time");
            }
        });
        if (key.isPlain() && live.size() == 1 && wanted.isPresent()) {
            undo.add(key.fields());
        } else {
            own.forEach(document -> undo.add(document.fields()));
            wanted.ifPresent(_ -> undo.add(then.fields()));
        }
    }

    private void requireShardable(DocumentKey key, RawBsonDocument document) {
        for (String path : liveKey) {
            if (DocumentKey.hasArrayOn(document, path)) {
                throw new Refused("the document of " + key.option() + " had an array on the path " + path
                        + ", which is now in the"
                        + " shard key and can hold none; read it with 'cutline get', or restore without --id");
            }
        }
    }

    /** Of the live documents that have its id, the one that has the key {@code then}, or has come from it. */
    private List<DocumentKey> successors(DocumentKey then, boolean existed, Set<DocumentKey> live) {
        List<DocumentKey> own = live.stream().filter(then::includes).toList();
        if (!own.isEmpty() || live.isEmpty()) {
            return own;
        }
        return log.get()
                .flatMap(view -> new KeyTrail(view, new Name(collection.db(), collection.name()), eitherKey)
                        .follow(then, existed, past.time()))
                .map(now -> live.stream().filter(now::includes).toList())
                .orElse(List.of());
    }

    private static Set<String> shardKey(CollectionAt collection) {
        CollectionAt.Sharding sharding = collection.sharding();
        return sharding == null ? Set.of() : sharding.key().keySet();
    }
}
