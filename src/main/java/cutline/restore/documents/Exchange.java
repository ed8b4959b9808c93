package cutline.restore.documents;

import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.inspect.History;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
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
    private final ClusterAt past;
    private final CollectionAt collection;
    private final Set<String> liveKey = new LinkedHashSet<>();
    private final Set<String> eitherKey = new LinkedHashSet<>();
    private final Supplier<Optional<ArchiveView>> log;

    private final List<DocumentKey> outgoing = new ArrayList<>();
    private final List<RawBsonDocument> incoming = new ArrayList<>();
    private final Set<BsonDocument> undo = new LinkedHashSet<>();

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
            BsonDocument sameId = Fields.of(DocumentKey.ID, Fields.of("$eq", key.id()));
            add(
                    key,
                    hosts.router().find(name.db(), name.collection(), sameId).stream()
                            .filter(key::matches)
                            .toList());
        }
    }

    /** The document that {@code key} stood for, if any. It is refused if there were several. */
    static Optional<RawBsonDocument> stored(ClusterAt past, CollectionAt collection, DocumentKey key) {
        List<RawBsonDocument> found = past.find(collection, List.of(key.id())).stream()
                .map(document -> new RawBsonDocument(document.bytes()))
                .filter(document -> key.matches(decode(document)))
                .toList();
        if (found.size() > 1) {
            throw new Refused(found.size() + " documents of " + collection.namespace() + " had the _id " + key
                    + ", on different shards; choose "
                    + found.stream()
                            .map(document -> "--id '" + DocumentKey.of(decode(document), shardKey(collection)) + "'")
                            .collect(Collectors.joining(" or ")));
        }
        return found.stream().findFirst();
    }

    List<DocumentKey> outgoing() {
        return outgoing;
    }

    List<RawBsonDocument> incoming() {
        return incoming;
    }

    /** What to name, for the moment before, to take this back. */
    List<BsonDocument> undo() {
        return List.copyOf(undo);
    }

    private void add(DocumentKey key, List<BsonDocument> live) {
        Optional<RawBsonDocument> wanted = stored(past, collection, key);
        List<BsonDocument> own = key.isPlain() && wanted.isPresent() ? successors(key, wanted.get(), live) : live;
        if (own.size() > 1) {
            throw new Refused(own.size() + " live documents match --id '" + key + "'; add their shard key to it");
        }
        own.forEach(document -> outgoing.add(DocumentKey.of(document, liveKey)));
        wanted.ifPresent(incoming::add);
        if (key.isPlain() && live.size() == 1 && wanted.isPresent()) {
            undo.add(key.fields());
        } else {
            own.forEach(document -> undo.add(DocumentKey.of(document, eitherKey).fields()));
            wanted.ifPresent(document ->
                    undo.add(DocumentKey.of(decode(document), eitherKey).fields()));
        }
    }

    /** Of the live documents that have its id, the one that {@code wanted} has become. */
    private List<BsonDocument> successors(DocumentKey key, RawBsonDocument wanted, List<BsonDocument> live) {
        DocumentKey then = DocumentKey.of(decode(wanted), eitherKey);
        List<BsonDocument> own = live.stream().filter(then::matches).toList();
        if (!own.isEmpty() || live.isEmpty()) {
            return own;
        }
        DocumentKey now = log.get().map(view -> follow(view, key.id(), then)).orElse(then);
        own = live.stream().filter(now::matches).toList();
        if (own.isEmpty()) {
            throw new Refused("the live document with the _id " + key + " has another shard key, and the log does not"
                    + " show it to be the same one; delete it first if it is to go, or put this one back beside it with"
                    + " --id '" + then + "'");
        }
        return own;
    }

    /** The key that the document last had, by an unbroken line of updates. */
    private DocumentKey follow(ArchiveView view, BsonValue id, DocumentKey start) {
        AtomicReference<DocumentKey> key = new AtomicReference<>(start);
        AtomicBoolean deleted = new AtomicBoolean();
        new History(view, collection.db(), collection.name(), List.of(id))
                .replay(new Span(past.time(), ClusterTime.MAX), revision -> {
                    RawBsonDocument before = revision.before();
                    RawBsonDocument after = revision.after();
                    if (deleted.get() || before == null || !key.get().matches(decode(before))) {
                        return;
                    }
                    // Across a gap in the log, nothing says that one document became the other.
                    if (after == null || !(revision.exact() || key.get().matches(decode(after)))) {
                        deleted.set(true);
                    } else {
                        key.set(DocumentKey.of(decode(after), eitherKey));
                    }
                });
        return key.get();
    }

    private static Set<String> shardKey(CollectionAt collection) {
        CollectionAt.Sharding sharding = collection.sharding();
        return sharding == null ? Set.of() : sharding.key().keySet();
    }

    private static BsonDocument decode(RawBsonDocument document) {
        return RawDocument.of(document).decode();
    }
}
