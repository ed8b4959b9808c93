package cutline.log;

import com.google.common.base.Suppliers;
import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.Fill;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Sources;
import cutline.base.Parallel;
import cutline.bson.NameCheck;
import cutline.fold.CatalogEntry;
import cutline.past.GroupAt;
import cutline.past.IrregularKeys;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunWriter;
import cutline.run.Version;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which collections hold no {@link cutline.bson.Irregularity}, so that no update of them is ambiguous. It sees every version that one
 * log holder stores, and asks the store about what came before. A later image may still bring an irregular document, so this spares
 * a look and proves nothing.
 */
final class RegularCollections {
    private static final Logger LOG = LoggerFactory.getLogger(RegularCollections.class);

    /** An answer reads all of the group's manifests. */
    private static final Duration ASK_AGAIN_AFTER = Duration.ofMinutes(10);

    private final NameCheck names = new NameCheck();
    private final Set<UUID> suspectsInLog = ConcurrentHashMap.newKeySet();
    private final Supplier<Future<Optional<Set<UUID>>>> suspectsInStore;

    /** @param suspectsInStore is empty if any collection may hold an irregular document */
    RegularCollections(Supplier<Optional<Set<UUID>>> suspectsInStore) {
        this.suspectsInStore = Suppliers.memoizeWithExpiration(
                () -> {
                    FutureTask<Optional<Set<UUID>>> answer = new FutureTask<>(suspectsInStore::get);
                    Thread.startVirtualThread(answer);
                    return answer;
                },
                ASK_AGAIN_AFTER);
    }

    static RegularCollections of(Archive archive, Group group, Epoch epoch) {
        return new RegularCollections(() -> epoch.isOpen() ? suspectsIn(archive, group, epoch) : Optional.empty());
    }

    /** For one thread. */
    void accept(Version version) {
        if (!RunWriter.isRegular(version, names)) {
            suspectsInLog.add(version.key().collection());
        } else if (version.kind() == Version.Kind.DDL) {
            Fill.Logged.of(version)
                    .ifPresent(logged -> suspectsInLog.add(logged.fill().collection()));
        }
    }

    /** False if the store has not answered within {@code patience}. It is asked at the first call. */
    boolean contains(UUID collection, Duration patience) {
        Future<Optional<Set<UUID>>> answer = suspectsInStore.get();
        if (suspectsInLog.contains(collection) || answer.state() == Future.State.FAILED) {
            return false;
        }
        try {
            return (answer.isDone() || patience.isPositive())
                    && answer.get(patience.toNanos(), TimeUnit.NANOSECONDS)
                            .filter(suspects -> !suspects.contains(collection))
                            .isPresent();
        } catch (ExecutionException | TimeoutException e) {
            LOG.debug("the store has not said which collections are regular", e);
            return false;
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }

    private static Optional<Set<UUID>> suspectsIn(Archive archive, Group group, Epoch epoch) {
        GroupView view = archive.group(group, archive.contents());
        return view.coverage()
                .baseFor(view.log().settled())
                .filter(base -> base.epoch() == epoch.number())
                .map(base -> suspectsIn(archive, view.sources(base, view.log().readThrough())));
    }

    /** By the group's own state, as its log has the updates of orphans too. It reads no document. */
    private static Set<UUID> suspectsIn(Archive archive, Sources sources) {
        GroupAt state = new GroupAt(new RunReader(archive.store()), sources);
        IrregularKeys irregular = new IrregularKeys(sources, KeyRange.ALL);
        Set<UUID> inAnotherStore = state.filledFromOtherStores();
        state.fills().stream()
                .map(logged -> logged.fill().collection())
                .filter(filled -> !inAnotherStore.contains(filled))
                .forEach(filled -> irregular.addSourcesOf(filled, state));
        return state.catalog().stream()
                .filter(each ->
                        each.isExcluded() || inAnotherStore.contains(each.uuid()) || irregular.reachInto(each.uuid()))
                .map(CatalogEntry::uuid)
                .collect(Collectors.toSet());
    }
}
