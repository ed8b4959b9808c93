package cutline.sim;

import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.LogState;
import cutline.archive.Membership;
import cutline.base.ClusterTime;
import cutline.chain.ChainWriter;
import cutline.control.DirtySpans;
import cutline.control.Operation;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.job.LogReceiptWriter;
import cutline.log.LogHole;
import cutline.owner.Lineage;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A log holder that reads a {@link FakeGroup}, and writes real slices to the real chain. */
record FakeLog(World world, FakeGroup source, SimProcess process, Supplier<Operation> running) implements Job {
    private static final Duration SLICE_EVERY = Duration.ofSeconds(2);

    @Override
    public void run(HeldLease heldLease) {
        process.archive.ledger().register(source.group);
        ChainWriter<LogState, RunRef> chain =
                LogHole.takeOverBefore(process.archive, source.group, heldLease::takeOver);
        LogReceiptWriter receipts = new LogReceiptWriter(process.archive, heldLease);
        while (true) {
            if (!source.isDown() && !process.isCutOff()) {
                step(chain);
                receipts.step(running.get(), chain.state().settled());
            }
            heldLease.pause(SLICE_EVERY);
        }
    }

    private void step(ChainWriter<LogState, RunRef> chain) {
        ClusterTime now = source.tick(
                Optional.ofNullable(running.get()).map(Operation::cut).orElse(ClusterTime.MIN));
        ClusterTime through = source.committed();
        if (source.group.leads() && world.cluster.hasRestores()) {
            new DirtySpans(process.control).copyTo(process.archive.ledger());
        }
        LogState state = chain.state();
        if (state.position() == null) {
            if (!through.isBefore(now)) {
                extend(chain, new Epoch(state.nextEpochNumber(), now, now, shards(), null), now);
            }
        } else if (source.lineageOf(state.position()) == Lineage.HOLDS) {
            extend(chain, state.epochs().getLast(), through);
        } else if (source.lineageOf(state.position()) != Lineage.NOT_YET) {
            chain.commit(state.with(state.epochs().getLast().ended("gap"), null, 0), List.of(), List.of());
        }
    }

    private void extend(ChainWriter<LogState, RunRef> chain, Epoch epoch, ClusterTime through) {
        List<Version> writes = source.writesBetween(epoch.settled(), through);
        List<RunRef> runs = writes.isEmpty() ? List.of() : List.of(chain.put(RunWriter.write(writes)));
        Epoch longer = new Epoch(epoch.number(), epoch.start(), through, epoch.shards(), null);
        chain.commit(
                chain.state().with(longer, source.positionAt(through), 0),
                runs,
                runs.stream().map(RunRef::object).toList());
    }

    private List<Membership> shards() {
        return source.group.role() == Group.Role.CONFIG
                ? world.shardNames().stream()
                        .map(name -> new Membership(name, ClusterTime.MIN, ClusterTime.MAX))
                        .toList()
                : List.of();
    }
}
