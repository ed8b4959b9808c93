package cutline.fault;

import static cutline.fault.Drill.CONFIG;
import static cutline.fault.Drill.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.control.Holder;
import cutline.control.Lease;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy.Exchange;
import cutline.store.server.FaultyStoreProxy.Rule;
import cutline.store.server.StoreCall;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A holder is stopped for 40 s with a write on its way to the store. That write arrives when the holder wakes. */
class StalledHolderIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Duration STALL = Duration.ofSeconds(40);
    private static final int PRECONDITION_FAILED = 412;
    private static Drill drill;

    @BeforeAll
    static void start() throws Exception {
        drill = Drill.start(LAB);
        drill.cli().json("backup");
    }

    @Test
    void aWorkersChunkIsRefusedAndLeavesNoBytes() throws Exception {
        String backup = drill.startSlowBackup();
        drill.awaitHalfCopied(backup, SHARD);

        List<Exchange> late = stall(backup, SHARD, backup + "/", "/slots/");

        Path bucket = drill.sandbox.store().bucketFolder();
        assertThat(late)
                .filteredOn(exchange -> exchange.call().target().contains("/slots/"))
                .isNotEmpty()
                .allSatisfy(chunk -> assertThat(
                                bucket.resolveSibling(chunk.call().target().substring(1)))
                        .isEmptyFile());
        drill.requireExact(backup);
    }

    @Test
    void aLogHoldersLinkIsRefusedAndTheLogStaysWhole() throws Exception {
        Snapshot before = drill.judge.now();

        stall(Lease.LOG, SHARD, "/log/", "/links/");

        Snapshot after = drill.judge.now();
        drill.requireExact(after);
        drill.requireExact(before);
    }

    @Test
    void aLeadersOutcomeIsRefusedAndItsSuccessorsStands() throws Exception {
        String backup = drill.startSlowBackup();

        stall(backup, CONFIG, "/outcomes/", backup);

        drill.requireExact(backup);
    }

    /** Returns the holder's writes to {@code chain} that were answered after the takeover, all of them refused. */
    private static List<Exchange> stall(String job, String group, String chain, String caughtWrite) throws Exception {
        Holder holder = drill.holder(job, group);
        Child agent = drill.agent(holder);
        long pid = agent.handle().pid();
        Predicate<StoreCall> toChain =
                call -> call.pid() == pid && call.isPut() && call.target().contains(chain);
        Instant takenOver;
        try (Rule held = drill.store.inject(toChain.and(call -> call.target().contains(caughtWrite)), Fault.HOLD)) {
            held.awaitHits(1, Await.PATIENCE);
            agent.pause();
            Instant stopped = Instant.now();
            Await.until("a takeover", () -> drill.hasEnded(job) || !holder.equals(drill.holder(job, group)));
            takenOver = Instant.now();
            Drill.report("takeover ms", Duration.between(stopped, takenOver).toMillis());
            Drill.sleepUntil(stopped.plus(STALL));
        }
        agent.resume();
        Drill.sleepUntil(Instant.now().plusSeconds(3));

        List<Exchange> late = drill.store.exchanges().stream()
                .filter(exchange ->
                        toChain.test(exchange.call()) && exchange.answered().isAfter(takenOver))
                .toList();
        assertThat(late).isNotEmpty().allMatch(exchange -> exchange.status() == PRECONDITION_FAILED);
        return late;
    }
}
