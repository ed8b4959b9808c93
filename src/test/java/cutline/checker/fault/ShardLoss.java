package cutline.checker.fault;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Lists;
import cutline.checker.Dice;
import cutline.checker.act.Terminal;
import cutline.checker.record.History;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Every member of one shard loses its disk, and empty ones take their places. */
public record ShardLoss(Rig rig, Nemesis nemesis, ReplicaSet shard, History history) {
    private static final int LONGEST_UNLOGGED_S = 4;

    /**
     * {@code rebuild} runs once the empty members do. One of them, or its agent or the leader's, is killed meanwhile.
     * {@code whileLost} runs before that.
     */
    public void around(Dice dice, Runnable whileLost, Runnable rebuild) {
        nemesis.alone("LOSE_SHARD", true, () -> {
            boolean agentsSurvive = dice.oneIn(3);
            if (agentsSurvive) {
                shard.members().forEach(rig::startAgentForRebuild);
            } else {
                shard.members().forEach(member -> rig.sandbox().agent(member).kill());
            }
            sleepUninterruptibly(dice.seconds(0, LONGEST_UNLOGGED_S));
            shard.members().forEach(Node::kill);
            shard.members().forEach(Node::wipe);
            nemesis.faultsOf(shard).forgetOldDisks();
            whileLost.run();

            shard.members().forEach(Node::start);
            if (!agentsSurvive) {
                shard.members().forEach(rig::startAgentForRebuild);
            }
            Dice own = dice.split();
            CompletableFuture<Void> rebuilt = CompletableFuture.runAsync(rebuild, Thread::startVirtualThread);
            Node member = own.pick(shard.members());
            Await.until(
                    "a build",
                    Terminal.PATIENCE,
                    () -> rebuilt.isDone() || Files.exists(member.dataFolder().resolve("cutline.seed")));
            sleepUninterruptibly(own.seconds(0, 12));
            disturb(member, own);
            rebuilt.join();
        });
    }

    private void disturb(Node member, Dice dice) {
        List<Child> victims = switch (dice.below(3)) {
            case 0 -> List.of(rig.sandbox().agent(member));
            case 1 -> List.of(rig.sandbox().agent(member), member.process());
            default -> Lists.transform(rig.sandbox().cluster().config().members(), rig.sandbox()::agent);
        };
        history.note("killing " + victims + " during the rebuild");
        NodeFaults.during(dice.seconds(1, 5), () -> victims.forEach(Child::kill), () -> victims.forEach(Child::start));
    }
}
