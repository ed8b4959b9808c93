package cutline.checker.fault;

import cutline.base.SystemClock;
import cutline.checker.Dice;
import cutline.checker.record.ClockJump;
import cutline.checker.record.History;
import cutline.checker.record.LastingFault;
import cutline.kit.ConfigLoss;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.store.RequestLimit;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy.Rule;
import cutline.store.server.StoreCall;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The faults that a step times itself. Each has the cluster to itself, as the nemesis rests meanwhile. */
public record PlannedFaults(Rig rig, Nemesis nemesis, List<SwapFaults.Kind> swapFaults, History history) {
    /** Longer than the checker's {@code --retain}, so that a retention that believed it would expire everything. */
    private static final Duration CLOCK_AHEAD = Duration.ofSeconds(150);

    public void keepUp(LastingFault.Kind kind, Runnable meanwhile) {
        nemesis.alone(kind.name(), false, () -> {
            switch (kind) {
                case FROZEN_PRIMARY -> {
                    try (FrozenPrimary _ = new FrozenPrimary(rig.sandbox().cluster(), history)) {
                        record(kind, meanwhile);
                    }
                }
                case FULL_STORE -> {
                    try (Rule _ = rig.proxy().inject(StoreCall::isPut, Fault.FULL)) {
                        record(kind, meanwhile);
                    }
                }
            }
        });
    }

    /** The store answers SlowDown to every request over a rate that all agents and commands share. */
    public void throttleStore(int requestsASecond, Runnable meanwhile) {
        RequestLimit limit = new RequestLimit(requestsASecond, new SystemClock());
        nemesis.alone("THROTTLED_STORE", false, () -> {
            try (Rule _ = rig.proxy().inject(_ -> limit.refuses(), Fault.BUSY)) {
                meanwhile.run();
            }
        });
        history.note("the store refused " + limit.refused() + " requests");
    }

    /** {@code restore} must be one by files. */
    public void disturbSwap(SwapFaults.Kind kind, Dice dice, Runnable restore) {
        ReplicaSet shard = dice.pick(rig.sandbox().cluster().shards());
        Node member = dice.pick(shard.members());
        nemesis.alone(
                kind.name(),
                false,
                () -> new SwapFaults(rig, member, nemesis.faultsOf(shard), history).around(kind, dice, restore));
    }

    /** {@code restore} must be one by files. Returns the members of the victim's shard that were left alone. */
    public List<String> disturbPeer(Dice dice, Runnable restore) {
        ReplicaSet shard = dice.pick(rig.sandbox().cluster().shards());
        Node victim = dice.pick(shard.members());
        PeerFaults.Kind kind = dice.pick(List.of(PeerFaults.Kind.values()));
        nemesis.alone(kind.name(), false, () -> new PeerFaults(rig, victim, history).around(kind, dice, restore));
        return shard.members().stream()
                .filter(member -> !member.equals(victim))
                .map(Node::address)
                .toList();
    }

    public ShardLoss lossOf(String shard) {
        return new ShardLoss(rig, nemesis, rig.sandbox().cluster().group(shard), history);
    }

    public ConfigOutage lossOfConfig(String mongod) {
        return new ConfigOutage(rig, nemesis, new ConfigLoss(rig.sandbox(), mongod), history);
    }

    public ClockJump jumpClock(Dice dice) {
        ReplicaSet group = dice.pick(rig.sandbox().cluster().groups());
        nemesis.alone(
                "FAST_CLOCK",
                false,
                () -> history.add(
                        rig.mongodbVersion().startsWith("7.")
                                ? FastClock.jump(group, CLOCK_AHEAD)
                                : FastClock.gossip(group, CLOCK_AHEAD)));
        return history.all(ClockJump.class).getLast();
    }

    /** Deletes one or all of the objects that a shard stored for {@code backup}, and returns their keys. */
    public List<String> deleteImage(String backup, Dice dice) {
        Path root = rig.sandbox().store().bucketFolder().resolve(LocalStore.PREFIX);
        List<String> image = rig.tap().objectsOnDisk("/images/" + backup + "/slots/").stream()
                .map(file -> root.relativize(file).toString())
                .sorted()
                .toList();
        if (image.isEmpty()) {
            return image;
        }
        String one = dice.pick(image);
        String folder = one.substring(0, one.lastIndexOf('/'));
        List<String> deleted = dice.oneIn(2)
                ? List.of(one)
                : image.stream().filter(key -> key.startsWith(folder)).toList();
        deleted.forEach(key -> Folders.delete(root.resolve(key)));
        return deleted;
    }

    /** Returns what puts the bucket back to how it is now. */
    public Runnable saveBucket() {
        VolumeSnapshots snapshots = new VolumeSnapshots(rig);
        List<Instant> saved = new ArrayList<>();
        nemesis.alone("SAVE_BUCKET", false, () -> saved.add(snapshots.saveBucket()));
        return () -> nemesis.alone("OLD_BUCKET", false, () -> snapshots.putBucketBack(saved.getFirst()));
    }

    /** Returns what puts every member's disk back to how it is now. The nemesis must rest from the one to the other. */
    public Runnable saveDisks(Dice dice) {
        VolumeSnapshots snapshots = new VolumeSnapshots(rig);
        nemesis.alone("SAVE_DISKS", true, snapshots::saveDisks);
        ReplicaSet elects = dice.pick(rig.sandbox().cluster().groups());
        // Its term then goes back with its disks.
        elects.stepUp(elects.secondaries().getFirst());
        boolean agentsRestart = dice.oneIn(2);
        return () -> nemesis.alone("OLD_DISKS", true, () -> {
            if (agentsRestart) {
                rig.sandbox().agents().forEach(Child::kill);
            }
            snapshots.putDisksBack();
        });
    }

    /** Its agents have not been started. No client may write meanwhile, as the groups are copied one by one. */
    public Sandbox cloneCluster() {
        Sandbox clone = rig.startClusterToCloneInto();
        try {
            nemesis.alone("CLONE", false, () -> ClusterCloner.copy(rig.sandbox().cluster(), clone.cluster()));
            return clone;
        } catch (RuntimeException e) {
            clone.close();
            throw e;
        }
    }

    private void record(LastingFault.Kind kind, Runnable meanwhile) {
        Instant from = Instant.now();
        meanwhile.run();
        history.add(new LastingFault(kind, from, Instant.now()));
    }
}
