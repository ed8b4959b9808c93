package cutline.checker.fault;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Iterables;
import com.google.common.io.Files;
import cutline.checker.Dice;
import cutline.checker.record.History;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Node;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.ClosedWatchServiceException;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Makes one member of a shard miss a restore by files, or stops its agent between two of the swap's renames. */
public final class SwapFaults {
    private static final int MOST_RENAMES_FIRST = 20;
    private static final int LATEST_FAULT_S = 10;

    public enum Kind {
        MISS_WITHOUT_AGENT,
        MISS_WITHOUT_MACHINE,
        MISS_FROZEN,
        OLD_DISK_AFTER_SWAP,
        KILL_AGENT_IN_SWAP,
        FREEZE_AGENT_IN_SWAP,
        HOLD_BUILD
    }

    private final Node member;
    private final Child agent;
    private final NodeFaults group;
    private final History history;

    SwapFaults(Rig rig, Node member, NodeFaults group, History history) {
        this.member = member;
        this.agent = rig.sandbox().agent(member);
        this.group = group;
        this.history = history;
    }

    /** The fault lasts until {@code restore} has ended. Healing then starts the agent. */
    void around(Kind kind, Dice dice, Runnable restore) {
        history.note("the victim is " + member);
        Duration delay = dice.oneIn(3) ? Duration.ZERO : dice.seconds(0, LATEST_FAULT_S);
        int renames = dice.below(MOST_RENAMES_FIRST);
        switch (kind) {
            case MISS_WITHOUT_AGENT -> after(delay, agent::kill, restore);
            case MISS_WITHOUT_MACHINE -> {
                after(delay, () -> group.killMachine(member), restore);
                member.process().start();
                sleepUninterruptibly(dice.seconds(0, LATEST_FAULT_S));
            }
            case MISS_FROZEN -> {
                after(delay, member::pause, restore);
                member.resume();
            }
            case HOLD_BUILD -> withBuildHeld(restore);
            case OLD_DISK_AFTER_SWAP -> group.withDiskPutBack(member, restore);
            case KILL_AGENT_IN_SWAP ->
                inSwap(renames, restore, () -> {
                    agent.kill();
                    // As a supervisor would.
                    member.process().start();
                });
            case FREEZE_AGENT_IN_SWAP -> {
                inSwap(renames, restore, agent::pause);
                agent.resume();
            }
        }
    }

    private static void after(Duration delay, Runnable fault, Runnable restore) {
        Executor later =
                CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread);
        CompletableFuture<Void> injected = CompletableFuture.runAsync(fault, later);
        restore.run();
        injected.join();
    }

    /** From when its first table appears until the restore has ended. */
    private void withBuildHeld(Runnable restore) {
        Set<ProcessHandle> held = ConcurrentHashMap.newKeySet();
        Runnable holdIfBegun = () -> agent.handle()
                .children()
                .filter(child ->
                        child.info().command().orElse("").endsWith("java") && hasBegunATable() && held.add(child))
                .forEach(build -> Child.signal(build, "STOP"));
        try (ScheduledExecutorService watch = Executors.newSingleThreadScheduledExecutor()) {
            Future<?> _ = watch.scheduleWithFixedDelay(holdIfBegun, 0, 20, TimeUnit.MILLISECONDS);
            restore.run();
        } finally {
            history.note("held " + held.size() + " builds of " + member);
            held.stream().filter(ProcessHandle::isAlive).forEach(build -> Child.signal(build, "CONT"));
        }
    }

    private boolean hasBegunATable() {
        File side = member.dataFolder().resolve("cutline.side").toFile();
        return Iterables.any(
                Files.fileTraverser().breadthFirst(side), file -> file.getName().endsWith(".wt"));
    }

    private void inSwap(int renames, Runnable restore, Runnable fault) {
        Path data = member.dataFolder();
        CompletableFuture<Void> watching;
        try (WatchService watch = data.getFileSystem().newWatchService()) {
            data.register(watch, StandardWatchEventKinds.ENTRY_CREATE);
            watching = CompletableFuture.runAsync(
                    () -> {
                        if (awaitReplaced(watch, renames)) {
                            fault.run();
                            history.note("stopped the agent of " + member + " after " + renames + " renames");
                        }
                    },
                    Thread.ofPlatform().daemon()::start);
            restore.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        watching.join();
    }

    /** The server never gives a table's file name to another file, so a name that appears twice was renamed over. */
    private static boolean awaitReplaced(WatchService watch, int tables) {
        Set<String> seen = new HashSet<>();
        int replaced = 0;
        try {
            while (replaced <= tables) {
                WatchKey key = watch.take();
                for (WatchEvent<?> event : key.pollEvents()) {
                    String name = String.valueOf(event.context());
                    replaced += name.endsWith(".wt") && !seen.add(name) ? 1 : 0;
                }
                key.reset();
            }
            return true;
        } catch (ClosedWatchServiceException | InterruptedException _) {
            return false;
        }
    }
}
