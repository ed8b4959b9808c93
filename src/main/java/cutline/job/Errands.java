package cutline.job;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.AtomicLongMap;
import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Records;
import cutline.control.AgentInfo;
import cutline.control.Control;
import cutline.control.Errand;
import cutline.control.LiveAgents;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Sealing;
import cutline.mongo.Failovers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A command's side of its {@link Errand}s. */
public final class Errands<Q extends Record, A extends Record> {
    private static final Logger LOG = LoggerFactory.getLogger(Errands.class);
    private static final Duration POLL = Duration.ofMillis(250);

    private final Control control;
    private final Sealing sealing;
    private final Clock clock;
    private final ErrandKind<Q, A> kind;
    private final Supplier<List<Group>> groups = Suppliers.memoize(this::findGroups);

    /** @param byAgents how many of them the agents gave */
    public record Answers<A>(List<A> all, int byAgents) {}

    public Errands(Control control, Sealing sealing, Clock clock, ErrandKind<Q, A> kind) {
        this.control = control;
        this.sealing = sealing;
        this.clock = clock;
        this.kind = kind;
    }

    /** Into how many shares to divide work that is worth at most {@code most}. A single one stays with the command. */
    public int shares(long most) {
        return most < 2 ? 1 : Math.clamp(most, 1, Math.max(1, groups.get().size()));
    }

    /**
     * @param questions at most as many as {@link #shares} gave
     * @param progress is given the bytes read so far, from any thread
     * @param itself answers one in this process
     */
    public Answers<A> run(List<Q> questions, LongConsumer progress, BiFunction<Q, LongConsumer, A> itself) {
        Map<Integer, A> answers = new TreeMap<>();
        AtomicLong done = new AtomicLong();
        if (questions.size() > 1) {
            done.set(new Round(answers, progress).ask(questions));
        }
        int byAgents = answers.size();
        for (int place = 0; place < questions.size(); place++) {
            answers.computeIfAbsent(
                    place, left -> itself.apply(questions.get(left), bytes -> progress.accept(done.addAndGet(bytes))));
        }
        return new Answers<>(List.copyOf(answers.values()), byAgents);
    }

    /** None beside an agent that is too old, or for a login that could not post a question or open an answer. */
    private List<Group> findGroups() {
        try {
            LiveAgents agents = LiveAgents.of(control);
            agents.requireUpgraded();
            List<Group> able = agents.all().stream()
                    .filter(agent -> agent.whyIdle().isEmpty())
                    .map(AgentInfo::group)
                    .filter(group -> group.role() != Group.Role.CONFIG)
                    .distinct()
                    .toList();
            if (able.size() > 1) {
                sealing.open(sealing.seal(new BsonDocument()));
                control.awaitCommits();
            }
            return able;
        } catch (Failure | MongoException e) {
            LOG.debug("the agents cannot help", e);
            return List.of();
        }
    }

    private final class Round {
        private final String id = UUID.randomUUID().toString();
        private final Map<Integer, A> answers;
        private final LongConsumer progress;
        private final Map<Integer, Rows<Errand>> awaited = new HashMap<>();
        private final AtomicLongMap<Integer> done = AtomicLongMap.create();
        private @Nullable Duration lastHeartbeat;

        Round(Map<Integer, A> answers, LongConsumer progress) {
            this.answers = answers;
            this.progress = progress;
        }

        /** Returns how many bytes were read for the answers that came. */
        long ask(List<Q> questions) {
            for (int place = 0; place < questions.size(); place++) {
                Group group = groups.get().get(place);
                Errand errand = new Errand(
                        id, kind.name(), sealing.seal(Records.toDocument(questions.get(place))), null, 0, null);
                Rows<Errand> rows = Errand.rows(control, group);
                awaited.put(place, rows);
                Failovers.outlast(() -> {
                    sendHeartbeatIfDue();
                    return rows.insert(id, errand);
                });
                control.cappedTables().ring(group, "errand");
            }
            while (Failovers.outlast(this::look)) {
                clock.sleep(POLL);
            }
            return done.sum();
        }

        /** False once none is awaited. */
        private boolean look() {
            if (awaited.isEmpty()) {
                Errand.askers(control).deleteAll(row -> row.id().endsWith(id) || Errand.isAbandoned(row));
                return false;
            }
            sendHeartbeatIfDue();
            List<Row<BsonDocument>> all = control.table()
                    .list(awaited.values().stream()
                            .map(rows -> rows.prefix() + id)
                            .toList());
            awaited.entrySet().removeIf(each -> isSettled(each.getKey(), each.getValue(), all));
            progress.accept(done.sum());
            return true;
        }

        /** An agent that fails deletes the row. The command then meets the same error itself, or gets past it. */
        private boolean isSettled(int place, Rows<Errand> rows, List<Row<BsonDocument>> all) {
            Row<Errand> row = Iterables.getFirst(rows.among(all), null);
            if (row == null || (row.value().answer() == null && Errand.isAbandoned(row) && rows.delete(row))) {
                done.remove(place);
                return true;
            }
            done.put(place, row.value().done());
            BsonDocument answer = row.value().answer();
            if (answer != null) {
                answers.put(place, Records.fromDocument(sealing.open(answer), kind.answer()));
                rows.delete(row);
            }
            return answer != null;
        }

        private void sendHeartbeatIfDue() {
            if (lastHeartbeat == null || clock.since(lastHeartbeat).compareTo(Errand.HEARTBEAT) >= 0) {
                Errand.askers(control).put(id, new Errand.Asker(kind.name()));
                lastHeartbeat = clock.uptime();
            }
        }
    }
}
