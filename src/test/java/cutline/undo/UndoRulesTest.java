package cutline.undo;

import static cutline.undo.UndoModel.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSetMultimap;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.diff.DocumentNumbers;
import cutline.diff.ShardTime;
import cutline.diff.Write;
import cutline.filter.Filter;
import cutline.past.ErasedDocuments;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.undo.write.DocumentPlan;
import cutline.undo.write.Fate;
import cutline.undo.write.Pace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded histories of one document, through the code that chooses the damage and merges it. */
final class UndoRulesTest {
    private static final int HISTORIES = 4000;
    private static final UUID COLLECTION = new UUID(1, 1);

    @Test
    void everyKindOfUndoAgreesWithTheModel() {
        int conflicts = 0;
        int undone = 0;
        for (int seed = 0; seed < HISTORIES; seed++) {
            RandomHistory history = RandomHistory.draw(seed);
            for (UndoModel model : UndoModel.KINDS) {
                UndoModel.Expected expected = model.undo(history);
                Story story = new Story(history.states());
                Optional<DocumentPlan> plan = story.undo(request(model, RandomHistory.IN_SPAN));
                assertThat(json(story.live()))
                        .as("%s of %s", model, history)
                        .isEqualTo(json(bytes(expected.document())));
                assertThat(plan.filter(made -> made.fate().isConflict()).isPresent())
                        .as("%s of %s", model, history)
                        .isEqualTo(expected.conflict());
                conflicts += expected.conflict() ? 1 : 0;
                undone += expected.changed() ? 1 : 0;
            }
        }
        assertThat(conflicts).isGreaterThan(HISTORIES / 2);
        assertThat(undone).isGreaterThan(HISTORIES);
    }

    @Test
    void aSecondRunChangesNothingAndListsTheSameConflicts() {
        for (int seed = 0; seed < HISTORIES; seed++) {
            for (UndoModel model : UndoModel.KINDS) {
                Story story = new Story(RandomHistory.draw(seed).states());
                Optional<DocumentPlan> first = story.undo(request(model, RandomHistory.IN_SPAN));
                Optional<DocumentPlan> second = story.undo(request(model, RandomHistory.IN_SPAN));
                assertThat(second.filter(DocumentPlan::needsWrite))
                        .as("%s of %d", model, seed)
                        .isEmpty();
                assertThat(second.map(DocumentPlan::conflict))
                        .as("%s of %d", model, seed)
                        .isEqualTo(first.map(DocumentPlan::conflict));
            }
        }
    }

    @Test
    void reversingAnUndoGivesBackWhatItFoundAndLetsItRunAgain() {
        for (int seed = 0; seed < HISTORIES; seed++) {
            for (UndoModel model : UndoModel.KINDS) {
                Story story = new Story(RandomHistory.draw(seed).states());
                String before = json(story.live());
                story.undo(request(model, RandomHistory.IN_SPAN));
                String after = json(story.live());
                story.reverseLastUndo();
                assertThat(json(story.live())).as("%s of %d", model, seed).isEqualTo(before);
                story.undo(request(model, RandomHistory.IN_SPAN));
                assertThat(json(story.live())).as("%s of %d", model, seed).isEqualTo(after);
            }
        }
    }

    @Test
    void aWrongUndoThatWasReversedMakesNoDifferenceToTheNext() {
        for (int seed = 0; seed < HISTORIES; seed++) {
            RandomHistory history = RandomHistory.draw(seed);
            UndoModel right = UndoModel.KINDS.get(seed % UndoModel.KINDS.size());
            Story story = new Story(history.states());
            story.undo(request(UndoModel.KINDS.getFirst(), RandomHistory.IN_SPAN));
            story.reverseLastUndo();
            story.undo(request(right, RandomHistory.IN_SPAN));
            assertThat(json(story.live()))
                    .as("%s of %d", right, seed)
                    .isEqualTo(json(bytes(right.undo(history).document())));
        }
    }

    /** The judge is the same history without its bad increment. */
    @Test
    void aCounterLosesTheDamageOnceHoweverRunsAndIncrementsMix() {
        for (int seed = 0; seed < HISTORIES; seed++) {
            Random random = new Random(seed);
            int damage = 1 + random.nextInt(3);
            int right = 5;
            Story story = new Story(List.of(counter(right), counter(right + damage)));
            for (int step = 0; step < 8; step++) {
                switch (random.nextInt(4)) {
                    case 0 -> story.undo(request(new UndoModel(false, List.of(), random.nextBoolean()), 1));
                    case 1 -> story.reverseLastUndo();
                    default -> {
                        int increment = random.nextInt(7) - 3;
                        right += increment;
                        story.states.add(bytes(counter(count(story) + increment)));
                    }
                }
            }
            Optional<DocumentPlan> last = story.undo(request(new UndoModel(false, List.of(), true), 1));
            assertThat(last.map(DocumentPlan::conflict)).as("seed %d", seed).isEmpty();
            assertThat(count(story)).as("seed %d", seed).isEqualTo(right);
        }
    }

    @Test
    void aMatchThatLeftTheChosenFieldsAloneDoesNotHideTheDamage() {
        List<@Nullable BsonDocument> states = new ArrayList<>();
        states.add(null);
        Stream.of("price: 0, count: 1", "price: 5, count: 1", "price: 0, count: 101", "price: 0, count: 102")
                .forEach(fields -> states.add(BsonDocument.parse("{_id: 1, " + fields + "}")));
        Story story = new Story(states);

        for (int run = 0; run < 2; run++) {
            Optional<DocumentPlan> plan = story.undo(request(new UndoModel(true, List.of("price"), true), 4));
            assertThat(json(story.live())).isEqualTo(json(bytes(BsonDocument.parse("{_id: 1, price: 5, count: 2}"))));
            assertThat(plan.map(DocumentPlan::conflict)).isEmpty();
        }
    }

    /** Any undo may be taken back, by its id or by its span. Where that leaves doubt, the counter is listed. */
    @Test
    void undosOfUndosNeverTakeTheDamageOffTwiceOrLeaveItUnlisted() {
        int damage = 1000;
        for (int seed = 0; seed < 5 * HISTORIES; seed++) {
            Random random = new Random(seed);
            int right = 5;
            Story story = new Story(List.of(counter(right), counter(right + damage)));
            story.undo(ofCounter(0, 1, null));
            for (int step = 0; step < 8; step++) {
                UndoState any = story.undos.get(random.nextInt(story.undos.size()));
                int horizon =
                        (int) Objects.requireNonNull(any.scope()).horizon().value();
                switch (random.nextInt(4)) {
                    case 0 -> {
                        DocumentPlan plan = story.undo(ofCounter(0, 1, null)).orElseThrow();
                        assertThat(plan.fate().isConflict() || count(story) == right)
                                .as("seed %d", seed)
                                .isTrue();
                    }
                    case 1 -> story.reverse(any);
                    case 2 -> story.undo(ofCounter(horizon, horizon + 1, null));
                    default -> {
                        right++;
                        story.set("count", count(story) + 1);
                    }
                }
                assertThat(count(story)).as("seed %d", seed).isIn(right, right + damage);
            }
        }
    }

    /** Each job adds to the counter and leaves its own mark. Equal amounts are likely. */
    @Test
    void eachOfSeveralJobsComesOffACounterOnceInAnyOrder() {
        int jobs = 3;
        for (int seed = 0; seed < HISTORIES; seed++) {
            Random random = new Random(seed);
            int right = 5;
            BsonDocument document = counter(right);
            Story story = new Story(List.of(document));
            for (int job = 0; job < jobs; job++) {
                document.put("count", new BsonInt32(count(story) + 1 + random.nextInt(2)));
                story.states.add(bytes(document.append("job" + job, BsonBoolean.TRUE)));
            }
            List<Integer> runs = new ArrayList<>(List.of(0, 1, 2, 0, 1, 2));
            Collections.shuffle(runs, random);
            for (int job : runs) {
                int increment = random.nextInt(3) - 1;
                right += increment;
                story.set("count", count(story) + increment);

                Optional<DocumentPlan> plan = story.undo(ofCounter(0, jobs, "{job%d: true}".formatted(job)));

                assertThat(plan.map(DocumentPlan::conflict)).as("seed %d", seed).isEmpty();
            }
            assertThat(json(story.live())).as("seed %d", seed).isEqualTo(json(bytes(counter(right))));
        }
    }

    /** Each span holds the one before. The judge is the same history without the increments of the last span. */
    @Test
    void aWidenedSpanTakesOnlyTheRestOffACounter() {
        int writes = 5;
        for (int seed = 0; seed < 2 * HISTORIES; seed++) {
            Random random = new Random(seed);
            Story story = new Story(List.of(counter(0)));
            for (int write = 0; write < writes; write++) {
                story.set("count", count(story) + (seed % 2 == 0 ? 1 + random.nextInt(3) : random.nextInt(5) - 2));
            }
            List<Integer> counts =
                    story.states.stream().map(UndoRulesTest::count).toList();
            int good = counts.getLast();
            int since = random.nextInt(writes);
            int until = since + 1;
            for (int run = 0; run < 4; run++) {
                int increment = random.nextInt(3) - 1;
                good += increment;
                story.set("count", count(story) + increment);

                Optional<DocumentPlan> plan = story.undo(ofCounter(since, until, null));

                assertThat(plan.map(DocumentPlan::conflict)).as("seed %d", seed).isEmpty();
                assertThat(count(story)).as("seed %d", seed).isEqualTo(good - counts.get(until) + counts.get(since));
                since = Math.max(0, since - random.nextInt(2));
                until = Math.min(writes, until + random.nextInt(2));
            }
        }
    }

    @Test
    void writesThatCancelOutAreNotRightOnceSomeOfThemAreUndone() {
        for (List<String> fields : List.of(List.<String>of(), List.of("count"))) {
            for (boolean named : List.of(false, true)) {
                Story story = new Story(List.of(counter(100), counter(150), counter(100)));
                story.undo(ofCounter(0, 1, null));

                assertThat(story.undo(request(new UndoModel(false, fields, named), 2))
                                .map(DocumentPlan::fate))
                        .contains(named ? Fate.UPDATED : Fate.KEPT);
                assertThat(count(story)).isEqualTo(named ? 100 : 50);
            }
        }

        Story byFilter = new Story(List.of(counter(100), counter(150), counter(100)));
        byFilter.undo(ofCounter(0, 2, "{count: 150}"));
        Story broughtBack = new Story(Arrays.asList(null, counter(1), null));
        broughtBack.undo(ofDeletes(2));
        Story restored = new Story(List.of(counter(100), counter(150), counter(100), counter(150)));
        restored.restores.add(3);
        for (Story story : List.of(byFilter, broughtBack, restored)) {
            assertThat(story.undo(ofCounter(0, 2, null)).map(DocumentPlan::fate))
                    .contains(Fate.KEPT);
        }
    }

    @Test
    void aDocumentThatARestoreMayHaveGivenAnOlderShardKeyIsListed() {
        Story story = new Story(List.of(
                counter(1).append("k", new BsonInt32(8)),
                counter(2).append("k", new BsonInt32(8)),
                counter(2).append("k", new BsonInt32(7))));
        story.restores.add(2);

        assertThat(story.undo(request(new UndoModel(false, List.of("count"), false), 2))
                        .map(DocumentPlan::fate))
                .contains(Fate.KEPT);
    }

    @Test
    void aDocumentThatMayHaveChangedItsShardKeyBesideATwinIsListed() {
        UndoRequest request = request(new UndoModel(false, List.of("count"), false), 1);
        EarlierUndos none = new EarlierUndos(List.of(), new Span(request.since(), ClusterTime.MAX));
        IdTracker tracker = new IdTracker(request, request.selection(), none, null);
        Key key = Key.first(COLLECTION);

        Stream.of(
                        new Write(key, request.until(), "s", bytes(counter(1)), null, true, false, 0),
                        new Write(key, request.until(), "s", null, bytes(counter(2)), true, false, 1))
                .forEach(write -> tracker.add(new JudgedWrite(write, true, true, false, Set.of(), false, null)));

        assertThat(tracker.result().map(found -> found.document().likelyPlan().fate()))
                .contains(Fate.KEPT);
    }

    @Test
    void aReversalMergesAcrossShardKeysOnlyWithinOneDocument() {
        BsonDocument first = counter(1).append("k", new BsonInt32(7));
        BsonDocument second = counter(1).append("k", new BsonInt32(8));
        Story tenants = new Story(Arrays.asList(first, null, second));
        Story moved = new Story(List.of(first, first, second));
        for (Story story : List.of(tenants, moved)) {
            story.undo(ofCounter(0, 2, null));
            story.set("price", 9);
            story.reverseLastUndo();
        }

        assertThat(tenants.live()).isEqualTo(bytes(first.append("price", new BsonInt32(9))));
        assertThat(moved.live()).isEqualTo(bytes(second.append("price", new BsonInt32(9))));
    }

    @Test
    void aCounterThatARestoreHasWrittenKeepsItsValue() {
        for (int incremented : List.of(56, 5)) {
            BsonDocument edited = counter(incremented).append("note", BsonBoolean.TRUE);
            Story story = new Story(List.of(counter(5), counter(55), edited, counter(5)));
            story.restores.add(3);

            assertThat(story.undo(ofCounter(0, 1, null)).orElseThrow().fate()).isEqualTo(Fate.UNCHANGED);
            story.set("count", 6);
            assertThat(story.undo(ofCounter(0, 1, null)).orElseThrow().fate()).isEqualTo(Fate.KEPT);
        }
    }

    @Test
    void aCounterIsListedIfAnEarlierUndoTookOnlyPartOfTheSpanAndMore() {
        Story story = new Story(List.of(counter(0), counter(10), counter(20), counter(30), counter(31)));
        story.undo(ofCounter(0, 2, null));

        assertThat(story.undo(ofCounter(1, 3, null)).orElseThrow().fate()).isEqualTo(Fate.KEPT);
        assertThat(count(story)).isEqualTo(11);
    }

    @Test
    void damageThatReturnsAfterAnUndoIsListed() {
        int returned = 0;
        for (int seed = 0; seed < HISTORIES; seed++) {
            UndoModel model = UndoModel.KINDS.get(seed % 3);
            Story story = new Story(RandomHistory.draw(seed).states());
            byte[] damaged = story.live();
            if (story.undo(request(model, RandomHistory.IN_SPAN))
                    .filter(DocumentPlan::needsWrite)
                    .isPresent()) {
                story.putBack.add(story.states.size());
                story.states.add(damaged);

                Optional<DocumentPlan> second = story.undo(request(model, RandomHistory.IN_SPAN));

                assertThat(second.map(DocumentPlan::conflict))
                        .as("%s of %d", model, seed)
                        .isPresent();
                returned++;
            }
        }
        assertThat(returned).isGreaterThan(HISTORIES / 5);
    }

    @Test
    void afterAnUndoOnlyAWriteThatFitsTheDamageIsListed() {
        UndoRequest request = ofCounter(0, 1, "{price: {$lt: 1}}");
        Story story = new Story(List.of(counter(5)));
        story.set("price", 0);
        story.undo(request);

        story.set("price", 7);
        assertThat(story.undo(request).orElseThrow().fate()).isEqualTo(Fate.UNCHANGED);

        story.set("price", -1);
        assertThat(story.undo(request).orElseThrow().fate()).isEqualTo(Fate.KEPT);
    }

    @Test
    void aFieldInsideASubdocumentNeverTakesItsSiblingsAlong() {
        int changed = 0;
        for (int seed = 0; seed < 5 * HISTORIES; seed++) {
            Story story = new Story(RandomHistory.draw(seed).states());
            String others = withoutCents(story.live());

            Optional<DocumentPlan> plan =
                    story.undo(request(new UndoModel(false, List.of("fee.cents"), false), RandomHistory.IN_SPAN));

            assertThat(withoutCents(story.live())).as("seed %d", seed).isEqualTo(others);
            changed += plan.filter(DocumentPlan::needsWrite).isPresent() ? 1 : 0;
        }
        assertThat(changed).isGreaterThan(HISTORIES / 4);
    }

    @Test
    void reversingOneFieldLeavesThatUndosCounter() {
        Story story = new Story(List.of(counter(5), counter(55).append("price", new BsonInt32(0))));
        story.undo(ofCounter(0, 1, null));

        story.reverseLastUndo("price");

        assertThat(json(story.live())).isEqualTo("{\"_id\": 1, \"price\": 0, \"count\": 5}");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDocumentThatMatchesAsItWasPutBackIsListedAndNotRemoved(boolean byRestore) {
        BsonDocument free = counter(1).append("price", new BsonInt32(0));
        Story story = new Story(Arrays.asList(free, null));
        if (byRestore) {
            story.restores.add(story.states.size());
            story.states.add(bytes(free));
        } else {
            story.undo(request(UndoModel.KINDS.getFirst(), 1));
        }

        Optional<DocumentPlan> plan = story.undo(request(new UndoModel(true, List.of(), false), 2));

        assertThat(story.live()).isEqualTo(bytes(free));
        assertThat(plan.orElseThrow().fate()).isEqualTo(Fate.KEPT);
    }

    @Test
    void aChangeThatOnlyAMoveMadeIsListedAndNotWritten() {
        UndoRequest request = request(UndoModel.KINDS.getFirst(), 1);
        EarlierUndos none = new EarlierUndos(List.of(), new Span(request.since(), ClusterTime.MAX));
        DamageTracker tracker = new DamageTracker(request, request.selection(), none, null);
        byte[] stray = bytes(counter(1));
        Write move = new Write(Key.first(COLLECTION), new ClusterTime(1), "s", null, stray, false, true, 0);

        tracker.add(new JudgedWrite(move, true, true, false, Set.of(), false, null));

        assertThat(tracker.result().orElseThrow().decide(stray).fate()).isEqualTo(Fate.KEPT);
    }

    @Test
    void aMergeThatNoServerWouldStoreIsListed() {
        BsonString large = new BsonString("x".repeat(9 << 20));
        Story story = new Story(
                List.of(counter(1).append("scan", large), counter(1), counter(1).append("photo", large)));

        assertThat(story.undo(request(UndoModel.KINDS.getFirst(), 1))
                        .orElseThrow()
                        .fate())
                .isEqualTo(Fate.KEPT);
    }

    @Test
    void aPlainSpanSaysWhenItChangedAFieldTwice() {
        assertThat(changedTwice("{a: 1, b: 1}", "{a: 2, b: 1}", "{a: 2, b: 2}")).isFalse();
        assertThat(changedTwice("{a: 1, b: 1}", "{a: 2, b: 1}", "{a: 3, b: 1}")).isTrue();
        assertThat(changedTwice("{a: {x: 1}}", "{a: {x: 2}}", "{}")).isTrue();
        assertThat(changedTwice("{}", "{a: {x: 1}}", "{a: {x: 2}}")).isTrue();
    }

    private static boolean changedTwice(String... states) {
        Story story = new Story(Arrays.stream(states)
                .map(state -> BsonDocument.parse(state).append("_id", new BsonInt32(1)))
                .toList());
        return story.track(request(UndoModel.KINDS.getFirst(), states.length))
                .orElseThrow()
                .changedAFieldTwice();
    }

    @Test
    void deletesPutBackTheLastStateAndTakeBackNothingElse() {
        Story inserted = new Story(Arrays.asList(null, counter(1), counter(2)));
        Story deletedTwice = new Story(Arrays.asList(counter(1), null, counter(2), counter(3), null));
        Story replaced = new Story(Arrays.asList(counter(1), null, counter(2)));

        assertThat(inserted.undo(ofDeletes(2))).isEmpty();
        assertThat(deletedTwice.undo(ofDeletes(4)).map(DocumentPlan::fate)).contains(Fate.REINSERTED);
        assertThat(deletedTwice.undo(ofDeletes(5)).map(DocumentPlan::fate)).contains(Fate.UNCHANGED);
        assertThat(replaced.undo(ofDeletes(2)).map(DocumentPlan::fate)).contains(Fate.KEPT);
        assertThat(List.of(count(inserted), count(deletedTwice), count(replaced)))
                .containsExactly(2, 3, 2);
    }

    @Test
    void deletesLeaveWhatAnUndoRemovedAndAWholeUndoListsWhatTheyPutBack() {
        Story removed = new Story(Arrays.asList(null, counter(1)));
        Story damagedFirst = new Story(Arrays.asList(counter(5), counter(55), null));

        removed.undo(ofCounter(0, 1, null));
        damagedFirst.undo(ofDeletes(2));

        assertThat(removed.undo(ofDeletes(2))).isEmpty();
        assertThat(damagedFirst.undo(ofCounter(0, 2, null)).map(DocumentPlan::fate))
                .contains(Fate.KEPT);
    }

    @Test
    void aDeleteIsARestoresOnlyIfThatWroteItsKeyAtItsTime() {
        UndoRequest request = ofDeletes(1);
        ClusterTime time = request.until();
        Key restored = Key.of(COLLECTION, SortKey.of(new BsonInt32(1)));
        Key deleted = Key.of(COLLECTION, SortKey.of(new BsonInt32(2)));
        EarlierUndos none = new EarlierUndos(List.of(), new Span(request.since(), time));
        DamageRules rules = new DamageRules(
                request,
                request.selection(),
                null,
                null,
                none,
                Map.of(),
                List.of(),
                ErasedDocuments.of(List.of()),
                null);
        Cursor<Write> deletes = Cursor.of(List.of(restored, deleted))
                .map(key -> new Write(key, time, "s", bytes(counter(1)), null, false));

        try (DamageCursor found = new DamageCursor(
                rules,
                () -> ImmutableSetMultimap.of(restored, new ShardTime("s", time)),
                deletes,
                none.writes(KeyRange.of(deleted.collection()), _ -> Cursor.of(List.of())),
                Waiting.PLAINLY)) {
            assertThat(found.map(each -> each.document().key()).toList()).containsExactly(deleted);
        }
    }

    @Test
    void deletesListAnIdUnderWhichTwoTenantsLostADocument() {
        Story tenants = new Story(Arrays.asList(
                counter(1).append("k", new BsonInt32(7)), null, counter(1).append("k", new BsonInt32(8)), null));

        assertThat(tenants.undo(ofDeletes(3)).map(DocumentPlan::fate)).contains(Fate.KEPT);
    }

    @Test
    void aFieldThatWasSpoiledBeforeTheDeleteIsUndoneOrListed() {
        UndoRequest ofField = request(new UndoModel(false, List.of("count"), false), 2);
        Story story = new Story(Arrays.asList(counter(5), counter(0), null));
        assertThat(story.undo(ofField)).isEmpty();
        story.undo(ofDeletes(2));
        story.set("price", 9);

        assertThat(story.undo(ofField).map(DocumentPlan::fate)).contains(Fate.UPDATED);
        assertThat(json(story.live())).isEqualTo("{\"_id\": 1, \"price\": 9, \"count\": 5}");
        assertThat(story.undo(ofField).map(DocumentPlan::fate)).contains(Fate.UNCHANGED);

        Story byHand = new Story(Arrays.asList(counter(5), counter(0), null, counter(0)));
        assertThat(byHand.undo(ofField).map(DocumentPlan::fate)).contains(Fate.KEPT);
        assertThat(new Story(Arrays.asList(counter(5), counter(0), null, counter(7))).undo(ofField))
                .isEmpty();
    }

    @Test
    void aBucketGetsItsMeasurementsBackWholeOrIsListed() {
        Story inSteps = series(bucket(1, 2, 3), bucket(2, 3), bucket(3), null);
        inSteps.undo(ofDeletes(3));
        assertThat(inSteps.live()).isEqualTo(bytes(bucket(1, 2, 3)));

        assertThat(series(bucket(1), bucket(1, 2)).undo(ofDeletes(1))).isEmpty();
        for (Story story : List.of(
                series(bucket(1, 2), bucket(2), bucket(2, 3)), series(bucket(1, 2), bucket(2), bucket(2, 3), null))) {
            assertThat(story.undo(ofDeletes(3)).map(DocumentPlan::fate)).contains(Fate.KEPT);
        }
    }

    private static Story series(@Nullable BsonDocument... states) {
        Story story = new Story(Arrays.asList(states));
        story.buckets = new Buckets("t", "m");
        return story;
    }

    private static BsonDocument bucket(int... times) {
        BsonDocument column = new BsonDocument();
        Arrays.stream(times).forEach(time -> column.put(Integer.toString(column.size()), new BsonInt32(time)));
        return BsonDocument.parse("{_id: 1, meta: 7}").append("data", new BsonDocument("t", column));
    }

    /** The transaction also wrote the twin, so its delete and insert may be an update of the shard key. */
    @Test
    void whatMayBeAnUpdateBesideATwinIsListed() {
        byte[] good = bytes(BsonDocument.parse("{_id: 1, k: 0, price: 5}"));
        byte[] bad = bytes(BsonDocument.parse("{_id: 1, k: 2, price: 0}"));
        Key id = Key.first(COLLECTION);
        Write left = new Write(id, new ClusterTime(1), "s", good, null, true, false, 0);
        Write came = new Write(id, new ClusterTime(1), "s", null, bad, true, false, 1);
        Write deletedLater = new Write(id, new ClusterTime(2), "s", bad, null, false, false, 1);

        assertThat(List.of(
                        fateOf(request(new UndoModel(false, List.of("price"), false), 1), left, came),
                        fateOf(request(new UndoModel(true, List.of("price"), false), 1), left, came),
                        fateOf(request(new UndoModel(false, List.of(), false), 1), left, came, deletedLater),
                        fateOf(ofDeletes(1), left, came, deletedLater)))
                .containsOnly(Optional.of(Fate.KEPT));
    }

    private static Optional<Fate> fateOf(UndoRequest request, Write... writes) {
        EarlierUndos none = new EarlierUndos(List.of(), new Span(request.since(), ClusterTime.MAX));
        IdTracker tracker = new IdTracker(request, request.selection(), none, null);
        for (Write write : writes) {
            tracker.add(new JudgedWrite(write, true, true, Story.damages(write, request), Set.of(), false, null));
        }
        return tracker.result().map(found -> found.document().likelyPlan().fate());
    }

    private static UndoRequest ofDeletes(int until) {
        return new UndoRequest(
                "db.c",
                new ClusterTime(0),
                new ClusterTime(until),
                true,
                null,
                null,
                List.of(),
                List.of(),
                null,
                Pace.GENTLE,
                List.of(),
                true,
                List.of());
    }

    /** A parent that holds nothing else counts as absent. */
    private static String withoutCents(byte @Nullable [] live) {
        BsonDocument document =
                live == null ? new BsonDocument() : RawDocument.of(live).decode();
        BsonDocument fee = document.remove("fee") instanceof BsonDocument fields ? fields : new BsonDocument();
        fee.remove("cents");
        return document.toJson() + fee.toJson();
    }

    private static BsonDocument counter(int value) {
        return BsonDocument.parse("{_id: 1, price: 1, count: %d}".formatted(value));
    }

    private static int count(Story story) {
        return count(story.live());
    }

    private static int count(byte @Nullable [] document) {
        return (int) RawDocument.of(Objects.requireNonNull(document))
                .require("count")
                .longValue();
    }

    private static String json(byte @Nullable [] document) {
        return document == null ? "absent" : RawDocument.of(document).decode().toJson();
    }

    private static UndoRequest request(UndoModel model, int until) {
        return request(model, 0, until, model.bad() ? "{price: 0}" : null);
    }

    private static UndoRequest ofCounter(int since, int until, @Nullable String bad) {
        return request(new UndoModel(bad != null, List.of(), true), since, until, bad);
    }

    private static UndoRequest request(UndoModel model, int since, int until, @Nullable String bad) {
        return new UndoRequest(
                "db.c",
                new ClusterTime(since),
                new ClusterTime(until),
                true,
                null,
                bad == null ? null : BsonDocument.parse(bad),
                model.fields(),
                model.counters(),
                null,
                Pace.GENTLE,
                List.of());
    }

    private record Origin(boolean isByCutline) implements DocumentNumbers.Evidence {
        @Override
        public Object shardKeyOf(byte[] document) {
            return RawDocument.of(document).decode().get("k", BsonNull.VALUE);
        }

        @Override
        public boolean isClientsUpdate(byte[] before, byte[] after) {
            return !isByCutline;
        }
    }

    /** A state's time is its place. */
    private static final class Story {
        final List<byte @Nullable []> states = new ArrayList<>();
        final List<UndoState> undos = new ArrayList<>();
        final List<Integer> restores = new ArrayList<>();
        final Map<Integer, UndoState> authors = new HashMap<>();

        /** When an earlier state returned, as the document that it was of. */
        final List<Integer> putBack = new ArrayList<>();

        @Nullable
        Buckets buckets;

        Story(List<? extends @Nullable BsonDocument> documents) {
            documents.forEach(document -> states.add(bytes(document)));
        }

        byte @Nullable [] live() {
            return states.getLast();
        }

        Optional<DocumentPlan> undo(UndoRequest request) {
            Optional<DocumentPlan> plan =
                    track(request).map(found -> found.document().likelyPlan());
            UndoState undo = UndoState.begin("u" + undos.size(), request)
                    .with(new UndoState.Scope(COLLECTION, new ClusterTime(states.size() - 1), List.of(), List.of()));
            undos.add(undo);
            authors.put(states.size(), undo);
            states.add(plan.isPresent() && plan.get().needsWrite() ? plan.get().wanted() : live());
            return plan;
        }

        void set(String field, int value) {
            states.add(bytes(
                    RawDocument.of(Objects.requireNonNull(live())).decode().append(field, new BsonInt32(value))));
        }

        void reverseLastUndo(String... fields) {
            if (!undos.isEmpty()) {
                reverse(undos.getLast(), fields);
            }
        }

        void reverse(UndoState undo, String... fields) {
            ClusterTime horizon = Objects.requireNonNull(undo.scope()).horizon();
            undo(new UndoRequest(
                    "db.c",
                    horizon,
                    horizon.next(),
                    true,
                    null,
                    null,
                    List.of(fields),
                    List.of("count"),
                    undo.id(),
                    Pace.GENTLE,
                    List.of()));
        }

        Optional<DamageSurvey.Found> track(UndoRequest request) {
            EarlierUndos earlier = new EarlierUndos(undos, new Span(request.since(), ClusterTime.MAX));
            IdTracker tracker = new IdTracker(request, request.selection(), earlier, buckets);
            DocumentNumbers numbers = new DocumentNumbers();
            int start = request.reverses() == null ? (int) request.since().value() : 0;
            for (int time = start + 1; time < states.size(); time++) {
                if (Arrays.equals(states.get(time - 1), states.get(time))) {
                    continue;
                }
                Origin origin =
                        new Origin(authors.containsKey(time) || restores.contains(time) || putBack.contains(time));
                for (DocumentNumbers.Numbered step : numbers.follow(states.get(time - 1), states.get(time), origin)) {
                    Write write = new Write(
                            Key.first(COLLECTION),
                            new ClusterTime(time),
                            "s",
                            step.before(),
                            step.after(),
                            false,
                            false,
                            step.document());
                    Set<String> damageFor = undos.stream()
                            .filter(undo -> undo.request().covers(write.time()) && damages(write, undo.request()))
                            .map(UndoState::id)
                            .collect(Collectors.toSet());
                    tracker.add(new JudgedWrite(
                            write,
                            true,
                            true,
                            damages(write, request),
                            damageFor,
                            restores.contains(time),
                            authors.get(time)));
                }
            }
            return tracker.result();
        }

        private static boolean damages(Write write, UndoRequest request) {
            return matches(write.after(), request.bad()) && !matches(write.before(), request.bad());
        }

        private static boolean matches(byte @Nullable [] document, @Nullable BsonDocument filter) {
            return document != null
                    && filter != null
                    && Filter.ofAnyServer(filter).matches(RawDocument.of(document));
        }
    }
}
