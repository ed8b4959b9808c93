package cutline.restore.preflight;

import com.google.common.collect.Maps;
import cutline.base.Clock;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import cutline.restore.fence.RunningWrite;
import cutline.restore.fence.RunningWrites;
import cutline.restore.plan.Scope;
import cutline.restore.route.RestoreContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Ends the commands that could write into a restore's scope after it. The write block fails only those that try while it is on,
 * and one that is reading or computing meanwhile would put back what the restore has discarded. See
 * journal/bugs/command-outlasts-a-restore.md.
 */
public final class EarlierWrites {
    /** For a plain write. It brings no old document with it, so it may as well end by itself. */
    private static final Duration TIME_TO_FINISH = Duration.ofSeconds(3);

    private static final Duration POLL = Duration.ofMillis(50);

    /** One that is ended may just have sent a batch to another shard. */
    private static final int MOST_ROUNDS = 3;

    private final RestoreContext job;
    private final Scope scope;
    private final RunningWrites running;
    private final Set<String> ended = new TreeSet<>();

    public EarlierWrites(RestoreContext job) {
        this.job = job;
        this.scope = job.request().scope();
        this.running = new RunningWrites(job.hosts());
    }

    void findRouters() {
        if (scope.as() == null) {
            job.heldLease().waiting(running::findRouters);
        }
    }

    /** Whether the restore discards what it writes. A copy discards nothing. */
    public boolean isDoomed(RunningWrite write) {
        return scope.as() == null && scope.covers(write.target());
    }

    /**
     * When it returns, no doomed command that began before the call is still at work.
     *
     * @param stillLeading runs between listing and ending, and throws if the commands could be from after the restore
     */
    public void endAll(Runnable stillLeading) {
        for (int round = 0; round < MOST_ROUNDS && endOnce(stillLeading); round++) {
            job.context().clock().sleep(POLL);
        }
    }

    public void end(List<RunningWrite> writes, Runnable stillLeading) {
        if (writes.isEmpty()) {
            return;
        }
        // A router would go on with the next batch of an unordered write.
        List<RunningWrite> senders = writes.stream().noneMatch(RunningWrite::routed)
                ? List.of()
                : job.heldLease().waiting(running::onRouters).stream()
                        .filter(this::isDoomed)
                        .filter(sender -> writes.stream().anyMatch(write -> isInOneSession(sender, write)))
                        .toList();
        stillLeading.run();
        senders.forEach(running::end);
        for (RunningWrite write : writes) {
            running.end(write);
            if (ended.add(write.describe())) {
                job.heldLease().post("ended a client's " + write.describe() + ", which the restore replaces");
            }
        }
    }

    /**
     * Only under the block, which has kept the ended commands from dropping theirs, and lets no other begin. They hold discarded
     * documents.
     */
    void dropWorkingCollections(Runnable stillLeading) {
        if (!ended.isEmpty()) {
            Map<Name, UUID> live = job.target().collections(scope::replacesAllOf);
            stillLeading.run();
            Maps.filterKeys(live, name -> Namespaces.isOutput(name.collection()))
                    .forEach(job.target()::drop);
        }
    }

    /** What this holder has ended. */
    Set<String> ended() {
        return ended;
    }

    /** False if every one ended by itself. */
    private boolean endOnce(Runnable stillLeading) {
        Clock clock = job.context().clock();
        Duration start = clock.uptime();
        boolean endedAny = false;
        for (List<RunningWrite> left = doomed(); !left.isEmpty(); left = stillRunning(left)) {
            boolean overdue = clock.since(start).compareTo(TIME_TO_FINISH) > 0;
            List<RunningWrite> due = left.stream()
                    .filter(write -> overdue || write.kind().carriesDocuments())
                    .toList();
            end(due, stillLeading);
            endedAny |= !due.isEmpty();
            if (due.size() == left.size()) {
                break;
            }
            job.heldLease().pause(POLL);
        }
        return endedAny;
    }

    private List<RunningWrite> stillRunning(List<RunningWrite> earlier) {
        return doomed().stream()
                .filter(write -> earlier.stream().anyMatch(write::isSameAs))
                .toList();
    }

    /** A router sends a bulk write piece by piece, each under a new id, so only it knows that the command goes on. */
    private List<RunningWrite> doomed() {
        return scope.as() != null
                ? List.of()
                : Stream.concat(
                                job.heldLease().waiting(running::onRouters).stream(),
                                job.heldLease().waiting(running::onMembers).stream())
                        .filter(this::isDoomed)
                        .toList();
    }

    private static boolean isInOneSession(RunningWrite one, RunningWrite other) {
        return one.session() != null && one.session().equals(other.session());
    }
}
