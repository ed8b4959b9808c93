package cutline.standby.promotion;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.Fingerprint;
import cutline.diff.Batcher;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.fold.Folded;
import cutline.mongo.ValidatorSyntax;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.ErasedDocuments;
import cutline.past.InsertionOrder;
import cutline.past.Name;
import cutline.past.PendingEvictions;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.VerbatimInserts;
import cutline.restore.schema.Views;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.standby.mirror.IndexUpkeep;
import cutline.standby.mirror.Mirror;
import cutline.standby.mirror.MirrorContext;
import cutline.standby.mirror.MirrorCopy;
import cutline.standby.protocol.Promotion;
import cutline.standby.protocol.StandbyState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** One shard's part in a promotion. See {@link StandbyShard} for its three steps. */
public record ShardPromotion(MirrorContext context, Mirror mirror, Promotion promotion, DesiredState desired) {
    private static final int MOST_ROUNDS = 3;
    private static final Duration POLL = Duration.ofMillis(50);
    private static final int CAPPED_BATCH_DOCUMENTS = 1000;
    private static final int CAPPED_BATCH_BYTES = 4 << 20;

    /** A collection that this shard has documents of, with the definition that it must have here. */
    private record Owned(CollectionAt collection, CollectionAt.Part part, CatalogEntry definition) {}

    public void prepare(StandbyState state) {
        for (int round = 0; round < MOST_ROUNDS; round++) {
            state.sourceOf(context.shard())
                    .ifPresentOrElse(source -> mirror.moveExactlyTo(source, promotion.time()), mirror::discard);
            requireOnly(MirrorCopy::isHidden);
            mirror.makeRoomForPromotion(desired.primaryShards().keySet());
            loadTheRest();
            finishIndexes();
            if (mirror.watch().isEmpty()) {
                context.heldLease().note("");
                return;
            }
        }
        throw new Refused("a client that passes the write block keeps writing to the standby; stop it, and try again");
    }

    /** What the mirror does not follow, or lacks because a DDL command that does not count yet had dropped it. */
    private void loadTheRest() {
        List<Owned> lacking = owned().stream()
                .filter(owned -> {
                    MirrorCopy copy = mirror.copies().get(owned.part().uuid());
                    return copy == null
                            || !copy.isLike(mirror.fresh(owned.definition()))
                            || !copy.canTakeValidationOf(owned.definition());
                })
                .toList();
        mirror.setAside(Lists.transform(lacking, Owned::definition));
        Map<Owned, Fingerprint> capped = new HashMap<>();
        for (Owned owned : lacking) {
            context.heldLease().note("loading " + owned.collection().namespace());
            if (owned.collection().isCapped()) {
                capped.put(owned, fillCapped(owned));
            } else {
                mirror.fill(
                        mirror.fresh(owned.definition()),
                        desired.past().documents(owned.collection(), owned.part()),
                        _ -> {});
            }
        }
        if (!capped.isEmpty()) {
            mirror.watch();
            mirror.overlookWritesTo(
                    capped.keySet().stream().map(owned -> owned.part().uuid()).collect(Collectors.toSet()));
            capped.forEach(this::readBack);
        }
    }

    private Fingerprint fillCapped(Owned owned) {
        boolean ordered = owned.collection().keepsInsertionOrder();
        Set<Key> evicted = context.heldLease()
                .waiting(() -> PendingEvictions.of(desired.past(), owned.collection(), owned.part()));
        Name name = mirror.fresh(owned.definition()).name();
        Batcher<byte[]> batches = new Batcher<>(CAPPED_BATCH_DOCUMENTS, CAPPED_BATCH_BYTES, batch -> {
            new VerbatimInserts(context.hosts().fence(), context.primary()).insert(name, batch);
            mirror.meanwhile();
        });
        Cursor<Folded> stored = desired.past()
                .documents(owned.collection(), owned.part())
                .filter(document -> !evicted.contains(document.key()));
        try (Cursor<Folded> documents =
                ordered ? context.heldLease().waiting(() -> InsertionOrder.of(stored)) : stored) {
            Fingerprint sum = Fingerprint.of(
                    visitor -> documents.forEachRemaining(document -> {
                        visitor.accept(document.bytes());
                        batches.add(document.key(), document.bytes(), document.bytes().length);
                    }),
                    ordered);
            batches.flush();
            return sum;
        }
    }

    private void readBack(Owned owned, Fingerprint expected) {
        MirrorCopy copy = mirror.fresh(owned.definition());
        BsonDocument find = copy.command("find", "hint", Fields.of("$natural", 1));
        if (!expected.equals(Fingerprint.of(
                visitor -> context.primary().scan(copy.name().db(), find, visitor),
                owned.collection().keepsInsertionOrder()))) {
            throw new Refused("the copy of " + owned.collection().namespace() + " differs from the backup; try again");
        }
    }

    private void finishIndexes() {
        IndexUpkeep indexes = mirror.indexes();
        List<CatalogEntry> definitions = Lists.transform(owned(), Owned::definition);
        while (true) {
            mirror.command(definitions.stream()
                    .flatMap(definition -> IndexUpkeep.surplus(copyOf(definition), definition).stream())
                    .toList());
            definitions.forEach(definition -> indexes.complete(copyOf(definition), definition));
            indexes.lastingRefusal().ifPresent(refusal -> {
                throw new Refused(refusal);
            });
            // A build on a copy that is about to be dropped does not count.
            if (definitions.stream().noneMatch(definition -> indexes.isBuilding(definition.uuid()))) {
                return;
            }
            indexes.due().ifPresent(context.heldLease()::note);
            context.heldLease().pause(POLL);
            mirror.meanwhile();
        }
    }

    public void name(StandbyState state) {
        // It may have waited long for another shard. Until the first rename, a client's write can still be mended.
        if (!mirror.watch().isEmpty() && mirror.copies().values().stream().allMatch(MirrorCopy::isHidden)) {
            prepare(state);
        }
        context.heldLease().note("naming the collections");
        mirror.indexes().close();
        mirror.forgetListing();
        Map<UUID, Owned> owned = Maps.uniqueIndex(owned(), each -> each.part().uuid());
        Predicate<Key> _ = deleteErased();
        mirror.command(mirror.copies().values().stream()
                .filter(copy -> copy.isHidden() && !owned.containsKey(copy.uuid()))
                .map(MirrorCopy::removal)
                .toList());
        List<CatalogEntry> definitions = definitions();
        List<CatalogEntry> empty = definitions.stream()
                .filter(definition -> !owned.containsKey(definition.uuid())
                        && !mirror.copies().containsKey(definition.uuid()))
                .toList();
        mirror.command(
                Lists.transform(empty, definition -> mirror.fresh(definition).creationOn(context.primary())));
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                empty,
                definition -> new Indexes(
                                context.primary(), mirror.fresh(definition).name(), definition.uuid())
                        .build(IndexUpkeep.specsOf(definition)));
        mirror.command(definitions.stream()
                .flatMap(definition -> naming(copyOf(definition), definition).stream())
                .toList());
    }

    /** It reads the erasures anew, as the plan may be hours old. Returns which keys are erased. */
    private Predicate<Key> deleteErased() {
        ClusterAt past = desired.past()
                .leavingOut(context.heldLease()
                        .waiting(() -> context.source().erasures().from(promotion.time())));
        Map<UUID, ErasedDocuments> erased = new HashMap<>();
        for (Owned owned : owned()) {
            ErasedDocuments documents = past.erasedFrom(owned.collection());
            mirror.delete(copyOf(owned.definition()), documents.ids());
            erased.put(owned.definition().uuid(), documents);
        }
        return key -> erased.getOrDefault(key.collection(), ErasedDocuments.of(List.of()))
                .contains(key);
    }

    /** The rename comes last, so a copy that has its name needs nothing more. */
    private static List<BsonDocument> naming(MirrorCopy copy, CatalogEntry definition) {
        List<BsonDocument> commands = new ArrayList<>();
        if (copy.isHidden()) {
            BsonDocument options = copy.lateOptions(definition);
            if (!options.isEmpty()) {
                commands.add(copy.edit("collMod", options));
            }
            for (BsonDocument spec : definition.indexes()) {
                IndexUpkeep.lateSettings(definition, spec)
                        .forEach((setting, value) -> commands.add(copy.edit(
                                "collMod",
                                Fields.of("index", Fields.of("name", CatalogEntry.indexName(spec), setting, value)))));
            }
            commands.add(copy.edit(
                    "renameCollection",
                    Fields.of("renameCollection", copy.name(), "to", definition.namespace(), "stayTemp", false)));
        }
        return commands;
    }

    public void prove(StandbyState state) {
        context.heldLease().note("checking the result");
        state.sourceOf(context.shard()).ifPresent(_ -> mirror.requireAt(promotion.time()));
        mirror.forgetListing();
        // The naming may have waited long for another shard.
        Predicate<Key> erased = deleteErased();
        if (context.hosts().isSharded() && state.sourceOf(context.shard()).isPresent()) {
            takeUpRanges(state);
        }
        Map<UUID, CatalogEntry> definitions = Maps.uniqueIndex(definitions(), CatalogEntry::uuid);
        Set<UUID> written = mirror.watchAllBut(erased);
        requireOnly(copy -> definitions.containsKey(copy.uuid())
                || copy.name().collection().equals(Views.TABLE)
                || desired.scripts().containsKey(copy.name()));
        definitions.forEach((uuid, definition) -> Optional.of("its documents")
                .filter(_ -> written.contains(uuid))
                .or(() -> difference(copyOf(definition), definition))
                .ifPresent(what -> {
                    throw new Failure(definition.namespace() + " was changed during the promotion, in " + what
                            + ", by a client that passes the write block");
                }));
    }

    private void takeUpRanges(StandbyState state) {
        OrphanRanges orphans = new OrphanRanges(context.primary(), context.shard(), state.namedAt());
        Multimap<UUID, BsonDocument> tasks = ArrayListMultimap.create();
        for (Owned owned : owned()) {
            CollectionAt.Sharding sharding = owned.collection().sharding();
            if (sharding != null) {
                tasks.putAll(
                        owned.collection().uuid(),
                        orphans.tasksFor(
                                copyOf(owned.definition()).entry(),
                                sharding,
                                owned.part().shard()));
            }
        }
        new RoutingTable(context.hosts(), desired, state)
                .teachWhereDue(context.shard(), context.primary(), tasks.keySet());
        orphans.schedule(context.hosts().fence(), tasks.values());
    }

    private static Optional<String> difference(MirrorCopy copy, CatalogEntry definition) {
        List<BsonDocument> indexes = Stream.concat(copy.entry().indexes().stream(), copy.building().stream())
                .toList();
        return Optional.of("its name")
                .filter(_ -> !copy.entry().namespace().equals(definition.namespace()))
                .or(() -> Definitions.differentOption(
                                definition.options(), copy.entry().options())
                        .map(option -> "its option " + option))
                .or(() -> Definitions.differentIndex(definition.indexes(), indexes)
                        .map(index -> "its index " + index));
    }

    private void requireOnly(Predicate<MirrorCopy> expected) {
        List<String> others = mirror.copies().values().stream()
                .filter(expected.negate())
                .map(copy -> copy.name().toString())
                .sorted()
                .toList();
        MirrorCopy.requireNoOthers(others);
    }

    private MirrorCopy copyOf(CatalogEntry definition) {
        return Optional.ofNullable(mirror.copies().get(definition.uuid()))
                .orElseThrow(() -> new Failure("something else dropped the copy of " + definition.namespace()));
    }

    private List<Owned> owned() {
        return desired.collections().stream()
                .flatMap(planned ->
                        ownPart(planned).map(part -> new Owned(planned.source(), part, definitionOf(planned))).stream())
                .toList();
    }

    private Optional<CollectionAt.Part> ownPart(Planned planned) {
        return planned.source().parts().stream()
                .filter(part -> desired.placement().targetOf(part.shard()).equals(context.shard()))
                .findAny();
    }

    /** Of all that the shard must have in the end. A database's primary has every collection, if only an empty one. */
    private List<CatalogEntry> definitions() {
        return desired.collections().stream()
                .filter(planned -> ownPart(planned).isPresent()
                        || context.shard()
                                .equals(desired.primaryShards()
                                        .get(planned.name().db())))
                .map(this::definitionOf)
                .toList();
    }

    private CatalogEntry definitionOf(Planned planned) {
        CollectionAt source = planned.source().heldBy(ownPart(planned).stream().toList());
        BsonDocument options = source.options().clone();
        if (ValidatorSyntax.isBrokenIn(options, context.primary().server())) {
            options.remove(ValidatorSyntax.OPTION);
        }
        return new CatalogEntry(source.db(), source.name(), source.uuid(), options, source.indexes());
    }
}
