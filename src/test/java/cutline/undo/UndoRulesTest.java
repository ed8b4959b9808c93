package cutline.undo;

import static cutline.undo.UndoModel.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.diff.Write;
import cutline.run.Key;
import cutline.undo.write.DocumentPlan;
import cutline.undo.write.Pace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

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
        return story.track(request(UndoModel.KINDS.getFirst(), states.length)).changedAFieldTwice();
    }

    private static BsonDocument counter(int value) {
        return BsonDocument.parse("{_id: 1, price: 1, count: %d}".formatted(value));
    }

    private static int count(Story story) {
        return (int) RawDocument.of(Objects.requireNonNull(story.live()))
                .require("count")
                .longValue();
    }

    private static String json(byte @Nullable [] document) {
        return document == null ? "absent" : RawDocument.of(document).decode().toJson();
    }

    private static UndoRequest request(UndoModel model, int until) {
        return new UndoRequest(
                "db.c",
                new ClusterTime(0),
                new ClusterTime(until),
                null,
                model.bad() ? new BsonDocument() : null,
                model.fields(),
                model.counters(),
                null,
                Pace.GENTLE,
                List.of());
    }

    /** A state's time is its place. */
    private static final class Story {
        final List<byte @Nullable []> states = new ArrayList<>();
        final List<UndoState> undos = new ArrayList<>();
        final Map<Integer, UndoState> authors = new HashMap<>();

        Story(List<? extends @Nullable BsonDocument> documents) {
            documents.forEach(document -> states.add(bytes(document)));
        }

        byte @Nullable [] live() {
            return states.getLast();
        }

        Optional<DocumentPlan> undo(UndoRequest request) {
            Optional<DocumentPlan> plan = track(request).result().map(document -> document.decide(live()));
            UndoState undo = UndoState.begin("u" + undos.size(), request)
                    .with(new UndoState.Scope(COLLECTION, new ClusterTime(states.size() - 1), List.of(), List.of()));
            undos.add(undo);
            authors.put(states.size(), undo);
            states.add(plan.isPresent() ? plan.get().wanted() : live());
            return plan;
        }

        void reverseLastUndo() {
            if (!undos.isEmpty()) {
                UndoState last = undos.getLast();
                ClusterTime horizon = Objects.requireNonNull(last.scope()).horizon();
                undo(new UndoRequest(
                        "db.c",
                        horizon,
                        horizon.next(),
                        null,
                        null,
                        List.of(),
                        List.of("count"),
                        last.id(),
                        Pace.GENTLE,
                        List.of()));
            }
        }

        DamageTracker track(UndoRequest request) {
            EarlierUndos earlier = new EarlierUndos(undos, COLLECTION, new Span(request.since(), ClusterTime.MAX));
            DamageTracker tracker = new DamageTracker(request, request.selection(), earlier);
            for (int time = (int) request.since().value() + 1; time < states.size(); time++) {
                byte[] before = states.get(time - 1);
                byte[] after = states.get(time);
                if (!Arrays.equals(before, after)) {
                    Write write = new Write(Key.first(COLLECTION), new ClusterTime(time), "s", before, after, false);
                    boolean damages = request.bad() != null && isBad(after) && !isBad(before);
                    tracker.add(new JudgedWrite(write, true, true, damages, authors.get(time)));
                }
            }
            return tracker;
        }

        private static boolean isBad(byte @Nullable [] document) {
            return document != null && UndoModel.isBad(RawDocument.of(document).decode());
        }
    }
}
