package cutline.job;

import com.google.common.collect.Maps;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.control.AgentInfo;
import cutline.control.Control;
import cutline.control.LiveAgents;
import cutline.control.Measurement;
import cutline.control.ProbeRequest;
import cutline.control.Result;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.hardware.DiskProbe;
import cutline.hardware.StoreProbe;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the agents measure their machines. They do so only when asked, and never during an operation. Nothing depends
 * on an answer, so a login that may not ask, or an agent that is silent, leaves the earlier figures. See
 * journal/measured-hardware.md.
 */
public record Measuring(Control control, Clock clock) {
    /** On a shard with less, fixed costs set a restore's time whatever the hardware. */
    public static final long TELLING_BYTES = 100_000_000;

    /** In which the agents hear a request and time their links, before a restore gives their machines other work. */
    public static final Duration HEAD_START = Duration.ofSeconds(1);

    /** With less, the probes would be a notable part of the work that they are for. */
    private static final long WORTH_UNASKED_BYTES = 4_000_000_000L;

    private static final Duration KEPT_FOR_A_COMMAND = Duration.ofDays(1);
    private static final Duration KEPT_UNASKED = Duration.ofDays(30);
    private static final Duration POLL = Duration.ofMillis(250);
    /** Two members take turns at their disks, and all need time to hear, to list the store and to answer, and a peer may be late. */
    private static final Duration PATIENCE =
            StoreProbe.TIME.plus(DiskProbe.TIME.multipliedBy(2)).plusSeconds(8);

    private static final Logger LOG = LoggerFactory.getLogger(Measuring.class);

    /** Measures everything afresh, and waits for that. */
    public void measure(@Nullable StoreAddress store) {
        ask(store, false, _ -> false).ifPresent(id -> await(id, store));
    }

    /** For a person who waits for a plan. True if anything was measured. */
    public boolean measureIfWorthIt(StoreAddress store, long largestShardBytes) {
        return measureIfWorthIt(store, largestShardBytes, false);
    }

    /** For the account of an operation that has ended, which may have been started without a plan. */
    public boolean measureAfter(Result result, long largestShardBytes) {
        String from = result.restore() == null ? null : result.restore().from();
        Optional<StoreAddress> store = from == null
                ? control.settings().value(Rows.ONLY).map(Settings::store)
                : sources().value(Rows.ONLY).filter(source -> source.toString().equals(from));
        return store.filter(used -> measureIfWorthIt(used, largestShardBytes, true))
                .isPresent();
    }

    private boolean measureIfWorthIt(StoreAddress store, long largestShardBytes, boolean onlyWhatIsUnknown) {
        Optional<String> asked = largestShardBytes < TELLING_BYTES
                ? Optional.empty()
                : ask(store, onlyWhatIsUnknown, isOf(store, KEPT_FOR_A_COMMAND));
        asked.ifPresent(id -> await(id, store));
        return asked.isPresent();
    }

    /** For a restore that nobody is to hold up. The agents are idle while it is checked, but the store is not, so that is left out. True if they were asked. */
    public boolean beginBeforeRestore(@Nullable StoreAddress from, long largestShardBytes) {
        boolean asked = largestShardBytes >= WORTH_UNASKED_BYTES
                && ask(null, false, row -> row.age().compareTo(KEPT_UNASKED) < 0)
                        .isPresent();
        if (from != null && largestShardBytes >= TELLING_BYTES) {
            sources().put(Rows.ONLY, from);
        }
        return asked;
    }

    /** For the estimate of a recovery from the cluster's own store. It does not wait. */
    public void refresh(StoreAddress own, long largestShardBytes) {
        if (largestShardBytes >= WORTH_UNASKED_BYTES) {
            ask(own, false, isOf(own, KEPT_UNASKED));
        }
    }

    /** The other store that was last restored from, as a result does not say how to reach it. */
    private Rows<StoreAddress> sources() {
        return new Rows<>(control.table(), "probe-source", StoreAddress.class);
    }

    private static Predicate<Row<Measurement>> isOf(StoreAddress store, Duration kept) {
        return row -> row.age().compareTo(kept) < 0
                && store.describe().equals(row.value().store());
    }

    /** Returns the request's id, unless every agent has figures that will do. */
    private Optional<String> ask(
            @Nullable StoreAddress store, boolean onlyWhatIsUnknown, Predicate<Row<Measurement>> willDo) {
        try {
            if (control.operations().running().isPresent() || haveAll(able(), willDo)) {
                return Optional.empty();
            }
            String id = UUID.randomUUID().toString();
            ProbeRequest.rows(control).put(Rows.ONLY, new ProbeRequest(id, store, onlyWhatIsUnknown));
            control.cappedTables().ring("measure");
            return Optional.of(id);
        } catch (MongoException e) {
            LOG.debug("could not ask the agents to measure", e);
            return Optional.empty();
        }
    }

    /** If any agent found its client too cold to tell, all read once more, as each one's share depends on the others. */
    private void await(String id, @Nullable StoreAddress store) {
        awaitAnswers(id);
        if (store != null
                && Measurement.rows(control).list().stream()
                        .map(Row::value)
                        .anyMatch(answer -> answer.request().equals(id) && answer.store() == null)) {
            ask(store, true, _ -> false).ifPresent(this::awaitAnswers);
        }
    }

    private void awaitAnswers(String id) {
        Duration start = clock.uptime();
        List<AgentInfo> asked = able();
        while (!haveAll(asked, row -> row.value().request().equals(id))
                && control.operations().running().isEmpty()
                && clock.since(start).compareTo(PATIENCE) < 0) {
            clock.sleep(POLL);
        }
    }

    private List<AgentInfo> able() {
        return LiveAgents.of(control).all().stream()
                .filter(agent -> agent.supports(ProbeRequest.FEATURE))
                .toList();
    }

    private boolean haveAll(List<AgentInfo> agents, Predicate<Row<Measurement>> wanted) {
        Map<String, Row<Measurement>> rows = Maps.uniqueIndex(
                Measurement.rows(control).list(), row -> row.value().host());
        return agents.stream()
                .allMatch(agent -> Optional.ofNullable(rows.get(agent.host()))
                        .filter(row -> row.value().isOfMachineOf(agent))
                        .filter(wanted)
                        .isPresent());
    }
}
