package cutline.checker.fault;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.io.Files;
import cutline.checker.Dice;
import cutline.checker.record.AwaitedMember;
import cutline.checker.record.History;
import cutline.checker.record.StoppedExpiry;
import cutline.lab.sandbox.Await;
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
import java.time.Instant;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.bson.Document;

/** Makes one member of a shard miss a restore by files, lag in it or rule it out, or stops its agent between two of the swap's renames. */
public final class SwapFaults {
    private static final int MOST_RENAMES_FIRST = 20;
    private static final int LATEST_FAULT_S = 10;

    /** Three times as long as a restore that may leave a member waits for it. */
    private static final Duration AWAITED_FOR = Duration.ofSeconds(30);

    public enum Kind {
        MISS_WITHOUT_AGENT,
        MISS_WITHOUT_MACHINE,
        MISS_FROZEN,
        OLD_DISK_AFTER_SWAP,
        KILL_AGENT_IN_SWAP,
        FREEZE_AGENT_IN_SWAP,
        HOLD_BUILD,
        AWAITED_BUILD,
        LOAD_ALONE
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
            case HOLD_BUILD -> withBuildHeld(Duration.ofDays(1), restore);
            case AWAITED_BUILD -> {
                Instant from = Instant.now();
                withBuildHeld(AWAITED_FOR, restore);
                history.add(new AwaitedMember(member.address(), from, Instant.now()));
            }
            case LOAD_ALONE -> {
                setExpiry(false);
                restore.run();
                history.add(new StoppedExpiry(member.name(), !setExpiry(true)));
            }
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

    /** Returns whether the member's TTL monitor was running. A restart starts it. */
    private boolean setExpiry(boolean running) {
        Document set = new Document("setParameter", 1).append("ttlMonitorEnabled", running);
        return Await.value(
                member + " to take a parameter",
                () -> Optional.of(member.admin(set).getBoolean("was")));
    }

    /** From when its first table appears until the restore has ended, or for {@code longest}. */
    private void withBuildHeld(Duration longest, Runnable restore) {
        Map<ProcessHandle, Instant> held = new ConcurrentHashMap<>();
        Set<ProcessHandle> released = ConcurrentHashMap.newKeySet();
        Runnable look = () -> {
            agent.handle()
                    .children()
                    .filter(child -> child.info().command().orElse("").endsWith("java") && hasBegunATable())
                    .filter(build -> held.putIfAbsent(build, Instant.now().plus(longest)) == null)
                    .forEach(build -> Child.signal(build, "STOP"));
            Maps.filterValues(held, Instant.now()::isAfter).keySet().stream()
                    .filter(released::add)
                    .forEach(SwapFaults::release);
        };
        try (ScheduledExecutorService watch = Executors.newSingleThreadScheduledExecutor()) {
            Future<?> _ = watch.scheduleWithFixedDelay(look, 0, 20, TimeUnit.MILLISECONDS);
            restore.run();
        } finally {
            history.note("held " + held.size() + " builds of " + member);
            held.keySet().forEach(SwapFaults::release);
        }
    }

    private static void release(ProcessHandle build) {
        if (build.isAlive()) {
            Child.signal(build, "CONT");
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
