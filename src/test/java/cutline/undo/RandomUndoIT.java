package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import com.mongodb.client.model.BulkWriteOptions;
import com.mongodb.client.model.DeleteOneModel;
import com.mongodb.client.model.InsertOneModel;
import com.mongodb.client.model.ReplaceOneModel;
import com.mongodb.client.model.WriteModel;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.junit.jupiter.api.Test;

/** Undos of seeded histories, against a model. */
final class RandomUndoIT extends UndoOnTwoShards {
    private static final String ONLY_TENANT_0 = "--where={tenant: 0}";

    /** The documents change shards by their key and by migrations, both during the span and after it. */
    @Test
    void randomHistoriesEndAsTheModelSays() {
        Undoing orders = new Undoing(sandbox, "histories").sharded();
        List<RandomHistory> histories =
                IntStream.range(0, HISTORIES).mapToObj(RandomHistory::draw).toList();
        play(orders, histories, 0);
        ClusterTime since = orders.now();
        play(orders, histories, 1);
        orders.moveLeavingNoOrphan(1, 0);
        play(orders, histories, 2);
        orders.moveLeavingNoOrphan(0, 1);
        play(orders, histories, 3);
        ClusterTime until = orders.now();
        play(orders, histories, 4);
        orders.moveLeavingNoOrphan(1, 1);
        play(orders, histories, 5);
        orders.moveLeavingNoOrphan(0, 0);
        play(orders, histories, 6);
        List<String> found = orders.contents();

        Document whole = orders.undo(since, until);
        assertAsModel(orders, histories, new UndoModel(false, List.of(), false), whole);

        orders.reverse(whole);
        assertThat(orders.contents()).isEqualTo(found);

        UndoModel model = new UndoModel(true, List.of(), true);
        String[] options = {"--bad", ZERO_PRICE, "--counter", "count"};
        assertAsModel(orders, histories, model, orders.undo(since, until, options));
        List<String> undone = orders.contents();
        assertThat(orders.undo(since, until, options).getInteger("undone")).isZero();
        assertThat(orders.contents()).isEqualTo(undone);
    }

    /** Each reshard takes every document to the other shard. The reversal must know the undo's writes under another UUID. */
    @Test
    void randomHistoriesAreFollowedThroughReshards() {
        Undoing orders = new Undoing(sandbox, "resharded").sharded();
        List<RandomHistory> histories =
                IntStream.range(0, HISTORIES / 4).mapToObj(RandomHistory::draw).toList();
        play(orders, histories, 0);
        ClusterTime since = orders.now();
        play(orders, histories, 1);
        reshard(orders, "{k: 1, _id: 1}", "{k: 1, _id: {$minKey: 1}}", 1);
        play(orders, histories, 2);
        play(orders, histories, 3);
        ClusterTime until = orders.now();
        IntStream.rangeClosed(4, 6).forEach(step -> play(orders, histories, step));
        List<String> found = orders.contents();

        Document whole = orders.undo(since, until);
        assertAsModel(orders, histories, new UndoModel(false, List.of(), false), whole);

        reshard(orders, "{k: 1}", "{k: 1}", 0);
        sandbox.awaitRestorable(orders.now());
        assertThat(orders.undo(since, until).getInteger("undone")).isZero();
        orders.reverse(whole);
        assertThat(orders.contents()).isEqualTo(found);
    }

    /** {@code -Dundo.seed} draws other histories. */
    @Test
    void tenantsThatShareIdsEndAsTheModelSays() {
        Undoing orders = new Undoing(sandbox, "shared").sharded();
        List<List<RandomHistory>> ids = IntStream.range(0, HISTORIES / 2)
                .mapToObj(id -> SharedId.draw(id, Integer.getInteger("undo.seed", 0)))
                .toList();
        List<ClusterTime> times = new ArrayList<>();
        for (int step = 0; step <= RandomHistory.IN_SPAN + RandomHistory.LATER; step++) {
            play(orders, Lists.transform(ids, List::getFirst), step);
            play(orders, Lists.transform(ids, List::getLast), step);
            times.add(orders.now());
            if (step % 3 == 1) {
                // An orphan would keep the other tenant from inserting its id.
                sandbox.cluster()
                        .admin(Document.parse(
                                "{moveRange: '%s', min: {k: 2}, max: {k: 4}, toShard: '%s', waitForDelete: true}"
                                        .formatted(
                                                orders.namespace(),
                                                sandbox.cluster()
                                                        .shard(step % 2)
                                                        .name())));
            }
        }
        Span span = new Span(times.getFirst(), times.get(RandomHistory.IN_SPAN));

        UndoModel whole = new UndoModel(false, List.of(), false);
        assertUndoes(orders, span, ids, whole::undoOne);
        assertUndoes(
                orders,
                span,
                ids,
                new UndoModel(true, List.of(), true)::undoOne,
                "--bad",
                ZERO_PRICE,
                "--counter=count");
        assertUndoes(orders, span, ids, whole::undoOne, ONLY_TENANT_0);
        assertUndoes(orders, span, ids, new UndoModel(false, List.of("price"), false)::undoOne, "--field=price");
        assertUndoes(orders, span, ids, UndoModel::undoDeletes, "--deletes", ONLY_TENANT_0);
    }

    /** Plans an undo, runs it, plans it again and reverses it. An id that only one tenant has used is listed only if the model says so. */
    private static void assertUndoes(
            Undoing orders,
            Span span,
            List<List<RandomHistory>> ids,
            Function<RandomHistory, UndoModel.Expected> model,
            String... options) {
        List<String> found = orders.contents();
        sandbox.awaitRestorable(orders.now());
        String[] dryRun = ObjectArrays.concat(orders.command(span.from(), span.to(), options), "--dry-run");
        Document plan = sandbox.cli().json(dryRun);
        Document result = orders.undo(span.from(), span.to(), options);

        for (String count : List.of("updated", "reinserted", "removed", "unchanged", "conflicts")) {
            assertThat(plan.getInteger(count))
                    .as("%s with %s", count, List.of(options))
                    .isNotNull()
                    .isEqualTo(result.getInteger(count));
        }
        assertThat(result.getInteger("undone")).isPositive();
        List<Integer> listed = Lists.transform(orders.listed(result, "conflicts"), each -> each.getInteger("_id"));
        for (List<RandomHistory> tenants : ids) {
            int id = tenants.getFirst().id();
            boolean conflict = false;
            for (int tenant = 0; tenant < 2; tenant++) {
                BsonDocument before = tenants.get(tenant).states().getLast();
                UndoModel.Expected expected = tenant == 1 && List.of(options).contains(ONLY_TENANT_0)
                        ? new UndoModel.Expected(before, false, false)
                        : model.apply(tenants.get(tenant));
                BsonDocument live = orders.collection()
                        .find(new Document("_id", id).append("tenant", tenant))
                        .first();
                assertThat(UndoModel.same(live, expected.document())
                                || (listed.contains(id) && UndoModel.same(live, before)))
                        .as("%s left %s of %s", List.of(options), live, tenants)
                        .isTrue();
                conflict |= expected.conflict();
            }
            if (conflict
                    || tenants.stream().anyMatch(own -> own.states().stream().allMatch(Objects::isNull))) {
                assertThat(listed.contains(id))
                        .as("%s of %s", List.of(options), tenants)
                        .isEqualTo(conflict);
            }
        }
        sandbox.awaitRestorable(orders.now());
        assertThat(sandbox.cli().json(dryRun))
                .containsAllEntriesOf(Map.of("updated", 0, "reinserted", 0, "removed", 0, "conflicts", listed.size()));
        orders.reverse(result);
        assertThat(orders.contents()).isEqualTo(found);
    }

    private static void assertAsModel(Undoing orders, List<RandomHistory> histories, UndoModel model, Document result) {
        List<UndoModel.Expected> expected = histories.stream().map(model::undo).toList();
        assertThat(orders.contents())
                .containsExactlyElementsOf(expected.stream()
                        .map(UndoModel.Expected::document)
                        .filter(Objects::nonNull)
                        .map(BsonDocument::toJson)
                        .toList());
        assertThat(orders.listed(result, "conflicts"))
                .map(conflict -> conflict.getInteger("_id"))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, expected.size())
                        .filter(id -> expected.get(id).conflict())
                        .boxed()
                        .toList())
                .hasSize(result.getInteger("conflicts"))
                .isNotEmpty();
        assertThat(result.getInteger("undone"))
                .isEqualTo(expected.stream()
                        .filter(each -> each.changed() && !each.conflict())
                        .count())
                .isPositive();
    }

    private static void play(Undoing orders, List<RandomHistory> histories, int step) {
        List<WriteModel<RawBsonDocument>> writes = new ArrayList<>();
        for (RandomHistory history : histories) {
            BsonDocument before = step == 0 ? null : history.states().get(step - 1);
            BsonDocument state = history.states().get(step);
            RawBsonDocument after = state == null ? null : new RawBsonDocument(state, new BsonDocumentCodec());
            Document filter = before == null ? null : new Document("_id", history.id()).append("k", before.get("k"));
            if (before != null && after != null && !before.get("k").equals(after.get("k"))) {
                // The server changes a shard key only in a write of its own.
                orders.collection().replaceOne(filter, after);
            } else if (filter != null) {
                writes.add(after == null ? new DeleteOneModel<>(filter) : new ReplaceOneModel<>(filter, after));
            } else if (after != null) {
                writes.add(new InsertOneModel<>(after));
            }
        }
        orders.collection().bulkWrite(writes, new BulkWriteOptions().ordered(false));
    }
}
