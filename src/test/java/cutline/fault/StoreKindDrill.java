package cutline.fault;

import static cutline.fault.Drill.CONFIG;
import static cutline.fault.Drill.OTHER_SHARD;
import static cutline.fault.Drill.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.control.Holder;
import cutline.control.Lease;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a cluster must get through on every kind of store. On S3, {@link StalledHolderIT} and others do this. */
abstract class StoreKindDrill {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Duration STALL = Duration.ofSeconds(40);

    Drill drill;

    /** A write that is kept from the store. */
    interface HeldWrite {
        void awaitCaught();

        /** Lets it arrive, wakes its sender, and shows that the store has refused it. */
        void requireRefused(Runnable wake);
    }

    private record Stall(String job, String group, String folder) {}

    abstract Drill start() throws Exception;

    /** Gets ready to hold any agent's next write of some key, at short notice. */
    abstract BiFunction<Child, Predicate<String>, HeldWrite> holds();

    /** The cluster is at {@code restored}, which the store offers. */
    abstract void goOnFrom(Snapshot restored) throws Exception;

    @Test
    void stalledHoldersAreRefusedAndTheDemosJobIsExact() throws Exception {
        drill = start();
        backUpDespiteACrash();

        BiFunction<Child, Predicate<String>, HeldWrite> holds = holds();
        String backup = drill.startSlowBackup();
        List<Stall> stalls = List.of(
                new Stall(backup, SHARD, backup + "/slots/"),
                new Stall(Lease.LOG, OTHER_SHARD, "/log/links/"),
                new Stall(backup, CONFIG, "/outcomes/"));
        Parallel.forEach(stalls.size(), stalls, each -> stall(each, holds));
        drill.requireExact(backup);

        ClusterTime lastGood =
                ClusterTime.endOfSecond(ClusterTime.of(drill.judge.time()).instant());
        Snapshot good = drill.judge.at(lastGood.bson());
        drill.close();
        wreck(good);
        drill.sandbox.awaitRestorable(lastGood);
        drill.cli().json("restore", "--time", lastGood.instant().toString(), "--yes");
        assertThat(drill.judge.compare(good)).isEmpty();
        goOnFrom(good);
    }

    void wreck(Snapshot good) {
        drill.client()
                .getDatabase(Tollmere.DATABASE)
                .getCollection(Tollmere.SHIPMENTS)
                .updateMany(Filters.empty(), Updates.set("status", "lost"));
        assertThat(drill.judge.compare(good)).isNotEmpty();
    }

    private void backUpDespiteACrash() {
        String backup = drill.startSlowBackup();
        Child worker = drill.agent(drill.holder(backup, SHARD));
        drill.awaitHalfCopied(backup, SHARD);
        worker.kill();
        worker.start();
        assertThat(drill.await(backup).getString("state")).isEqualTo("done");
    }

    private void stall(Stall stall, BiFunction<Child, Predicate<String>, HeldWrite> holds) {
        Holder holder = drill.holder(stall.job(), stall.group());
        Child agent = drill.agent(holder);
        HeldWrite write = holds.apply(agent, key -> key.contains(stall.folder()));
        write.awaitCaught();
        agent.pause();
        Instant stopped = Instant.now();
        Await.until(
                "a takeover",
                () -> drill.hasEnded(stall.job()) || !holder.equals(drill.holder(stall.job(), stall.group())));
        Drill.sleepUntil(stopped.plus(STALL));
        write.requireRefused(agent::resume);
    }
}
