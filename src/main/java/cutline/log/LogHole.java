package cutline.log;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.LogState;
import cutline.archive.Outcome;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.chain.Link;
import cutline.run.RunRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A link that was on its way when the bucket was put back lands beyond a hole. Its writer removes it, unless it dies first or
 * the link is a seal. So the next holder does, and reads the oplog again from what the bucket has.
 */
public final class LogHole {
    private final Archive archive;
    private final Group group;
    private final Chain<LogState, RunRef> log;

    private LogHole(Archive archive, Group group) {
        this.archive = archive;
        this.group = group;
        this.log = archive.log(group.id());
    }

    /** Runs {@code takeOver} until its seal follows no such hole. */
    public static ChainWriter<LogState, RunRef> takeOverBefore(
            Archive archive, Group group, Function<Chain<LogState, RunRef>, ChainWriter<LogState, RunRef>> takeOver) {
        LogHole hole = new LogHole(archive, group);
        ChainWriter<LogState, RunRef> writer;
        do {
            // Before the seal too, whose plugs would be in the way of the links to come.
            hole.removeStrays(hole.log.tail());
            writer = takeOver.apply(hole.log);
        } while (hole.removeStrays(writer.tail()));
        return writer;
    }

    /** Whether there were any. A log that has gone on beyond its hole is left to the self-check. */
    private boolean removeStrays(Link<LogState, RunRef> tail) {
        List<Link<LogState, RunRef>> strays = new ArrayList<>(List.of(tail));
        while (strays.getLast().index() > 0 && tail.appends() - strays.getLast().appends() <= 1) {
            long before = strays.getLast().index() - 1;
            Optional<Link<LogState, RunRef>> link = log.readableLink(before);
            if (link.isEmpty()) {
                return isHole(before) && remove(strays);
            }
            if (!link.get().seal() && link.get().appends() < tail.appends()) {
                return false;
            }
            strays.add(link.get());
        }
        return false;
    }

    /** Not if compaction has merged that link, or if a backup is done that needs what comes after it. */
    private boolean isHole(long index) {
        if (!archive.store().list(log.linkKey(index), 1).isEmpty()
                || index < archive.layers(group.id()).tail().state().nextLogLink()) {
            return false;
        }
        return archive.store().listAfter(log.folder() + Chain.LINKS, log.linkKey(index), 1).stream()
                .flatMap(last -> log.readableLink(log.indexOf(last.key())).stream())
                .anyMatch(last -> archive.contents()
                        .lastDone()
                        .map(Outcome::time)
                        .filter(done -> done.isAfter(last.state().settled()))
                        .isEmpty());
    }

    /** Each only while it is the tail, as another holder may have done all this and gone on. */
    private boolean remove(List<Link<LogState, RunRef>> newestFirst) {
        for (Link<LogState, RunRef> stray : newestFirst) {
            Link<LogState, RunRef> tail = log.tail();
            if (tail.index() != stray.index() || tail.token() != stray.token()) {
                break;
            }
            archive.store().delete(log.linkKey(stray.index()));
        }
        return true;
    }
}
