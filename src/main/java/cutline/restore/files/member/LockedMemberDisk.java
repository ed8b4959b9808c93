package cutline.restore.files.member;

import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.filebuild.BuiltFiles;
import cutline.past.Name;
import cutline.restore.fence.Tripwire;
import cutline.restore.files.BuiltTables;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.FileSwapPlan.Destination;
import cutline.restore.files.WitnessEntries;
import cutline.restore.files.member.MemberDisk.Freshness;
import cutline.wiredtiger.swap.FolderState;
import cutline.wiredtiger.swap.LockedFolder;
import cutline.wiredtiger.swap.OplogTail;
import cutline.wiredtiger.swap.Replacement;
import cutline.wiredtiger.swap.StoredCollection;
import cutline.wiredtiger.swap.SwappedTable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A real data folder whose lock is held. */
final class LockedMemberDisk implements MemberDisk.Locked {
    /** Even armed, the tripwire is far smaller than this without its ballast. */
    private static final long BALLASTED_BYTES = 8 << 20;

    /** Longer than before a stop, so that a slow shutdown is not followed by a reading while the member is down. */
    private static final Duration FRESH_FOR = Duration.ofHours(1);

    private static final int COLLECTIONS_AT_ONCE = 8;

    private final LockedFolder folder;
    private final Path side;
    private final boolean crashed;
    private final Clock clock;
    private @Nullable FolderState state;

    LockedMemberDisk(LockedFolder folder, Path side, boolean crashed, Clock clock) {
        this.crashed = crashed;
        this.folder = folder;
        this.side = side;
        this.clock = clock;
    }

    @Override
    public void finishBegun() {
        state = null;
        folder.finish();
    }

    @Override
    public ClusterTime checkpointTime() {
        return state().checkpointTime();
    }

    @Override
    public boolean hasUnstartedSwap() {
        return state().hasBackupFile();
    }

    @Override
    public boolean hasBallast(String operation) {
        Name tripwire = Tripwire.name(operation);
        return collection(tripwire).isPresent()
                && state().recordSum(tripwire.toString()).valueBytes() > BALLASTED_BYTES;
    }

    @Override
    public Optional<StoredCollection> collection(Name name) {
        return state().collection(name.toString());
    }

    @Override
    public Optional<String> groupId() {
        return folder.readCatalog()
                .firstDocument("local.system.replset")
                .map(config -> config.getDocument("settings")
                        .getObjectId("replicaSetId")
                        .getValue()
                        .toHexString());
    }

    @Override
    public void swap(FileSwapPlan plan, BuiltFiles built, OplogTail tail) {
        Destination tripwire = plan.tripwire();
        FolderState stopped = state();
        Parallel.forEach(
                COLLECTIONS_AT_ONCE,
                plan.collections().stream()
                        .filter(collection -> !collection.equals(tripwire))
                        .toList(),
                collection ->
                        WitnessEntries.requireSame(stopped, collection.name().toString()));
        Path files = LocalMemberDisk.buildFolder(side, plan.operation());
        Path work = workFolder(plan.operation());
        List<Replacement> replacements = plan.collections().stream()
                .map(collection -> BuiltTables.replacing(
                        collection.name(),
                        collection(collection.name()).orElseThrow(),
                        built.collection(collection.built()),
                        files))
                .toList();
        Freshness freshness = BuiltFilesCheck.freshness(files, clock.now(), FRESH_FOR);
        if (freshness == Freshness.FRESH && crashed) {
            // The arm has stopped it, so its group has none to spare for a later initial sync.
            freshness = Freshness.DOUBTFUL;
        } else if (freshness == Freshness.FRESH) {
            List<SwappedTable> tables = replacements.stream()
                    .flatMap(each -> each.destinations(state()).stream())
                    .toList();
            SwappedFilesCheck.noteDue(side, tables);
        }
        beginSwap(freshness, work, replacements, tail);
        finishBegun();
    }

    @Override
    public void cutOplog(String operation, ClusterTime after) {
        folder.beginOplogCut(workFolder(operation), after);
        finishBegun();
    }

    @Override
    public void setAside() {
        folder.beginSetAside(
                side.resolve(LocalMemberDisk.ASIDE_PREFIX + clock.now().toEpochMilli()));
        finishBegun();
    }

    @Override
    public void close() {
        folder.close();
    }

    private Path workFolder(String operation) {
        return side.resolve(operation).resolve("swap");
    }

    private void beginSwap(Freshness freshness, Path work, List<Replacement> replacements, OplogTail tail) {
        if (freshness == Freshness.DOUBTFUL) {
            folder.beginSwap(work, replacements, tail);
        } else {
            folder.beginSwapOfChecked(work, replacements, tail);
        }
    }

    private FolderState state() {
        if (state == null) {
            state = folder.read();
        }
        return state;
    }
}
