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
import java.util.function.Consumer;
import org.bson.Document;

/** Every member of one shard loses its disk, or one does, and empty ones take their places. */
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
            disturbing(rebuild, own.pick(shard.members()), own);
        });
    }

    /** {@code rebuild} gets its address. Afterwards the member has its old settings, and an initial sync if that was refused. */
    public void ofOneMember(Dice dice, Consumer<String> rebuild) {
        nemesis.alone("LOSE_MEMBER", false, () -> {
            Node member = dice.pick(shard.members());
            Document settings = shard
                    .primary()
                    .admin(new Document("replSetGetConfig", 1))
                    .get("config", Document.class)
                    .getList("members", Document.class)
                    .stream()
                    .filter(each -> each.getString("host").equals(member.address()))
                    .findAny()
                    .orElseThrow();
            rig.sandbox().agent(member).kill();
            member.wipe();
            nemesis.faultsOf(shard).forgetOldDisks();
            shard.remove(member);
            member.start();
            rig.startAgentForRebuild(member);
            Await.until(
                    member + " to answer",
                    () -> member.admin(new Document("hello", 1)).containsKey("ok"));

            disturbing(() -> rebuild.accept(member.address()), member, dice.split());
            shard.reconfigure(listed -> {
                listed.stream()
                        .filter(each -> each.getString("host").equals(member.address()))
                        .forEach(each -> settings.put("_id", each.get("_id")));
                listed.removeIf(each -> each.getString("host").equals(member.address()));
                listed.add(settings);
            });
        });
    }

    private void disturbing(Runnable rebuild, Node member, Dice dice) {
        CompletableFuture<Void> rebuilt = CompletableFuture.runAsync(rebuild, Thread::startVirtualThread);
        Await.until(
                "a build",
                Terminal.PATIENCE,
                () -> rebuilt.isDone() || Files.exists(member.dataFolder().resolve("cutline.seed")));
        sleepUninterruptibly(dice.seconds(0, 12));
        disturb(member, dice);
        rebuilt.join();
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
