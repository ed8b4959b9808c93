package cutline.archive;

import com.google.common.base.Suppliers;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.chain.Chain;
import cutline.chain.Link;
import cutline.run.RunRef;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One group's bases and log, as they stood when the view was taken. */
public final class GroupView {
    /** They take no more round trips than recaps do. */
    private static final int MOST_LINKS_READ_SINGLY = 2 * ObjectStore.SIDE_BY_SIDE_CALLS;

    private final Archive archive;
    private final Manifests manifests;
    private final Group group;
    private final Layers layers;
    private final LogState log;
    private final Link<Layers, RunRef> layersTail;
    private final Link<LogState, RunRef> logTail;
    private final List<Base> bases;
    private final Lines lines;
    private final ClusterTime floor;
    private final Supplier<KeptList> kept;
    private final Supplier<List<RunRef>> unmergedSlices;
    private final Supplier<List<RunRef>> slicesToFold;
    private final Supplier<Coverage> coverage;

    public GroupView(Archive archive, Group group, List<Outcome> backups) {
        this(archive, group, backups, ClusterTime.MIN);
    }

    /** Below {@code floor} it reads kept backups. */
    GroupView(Archive archive, Group group, List<Outcome> backups, ClusterTime floor) {
        this.floor = floor;
        this.kept = Suppliers.memoize(archive.keptBackups()::read);
        this.archive = archive;
        this.manifests = new Manifests(archive.store());
        this.group = group;
        Future<Link<LogState, RunRef>> reading = archive.store().ahead(archive.log(group.id())::tail);
        this.layersTail = archive.layers(group.id()).tail();
        this.layers = layersTail.state();
        Link<LogState, RunRef> read = Parallel.await(reading);
        // The log's tail must not be behind the layers, and cannot be if it is read after them.
        this.logTail = read.index() + 1 < layers.nextLogLink()
                ? archive.log(group.id()).tail()
                : read;
        this.log = logTail.state();
        this.bases = Stream.concat(backups.stream().flatMap(backup -> backup.bases().stream()), layers.bases().stream())
                .filter(base -> base.group().equals(group.id()))
                .sorted(Comparator.comparing(Base::time))
                .toList();
        this.lines = new Lines(bases, backups, layers, Suppliers.memoize(archive.withdrawals()::read));
        this.unmergedSlices = Suppliers.memoize(() -> runsIn(Slice.after(layers, archive.log(group.id()), logTail)));
        this.slicesToFold = logTail.index() - layers.nextLogLink() <= MOST_LINKS_READ_SINGLY
                ? unmergedSlices
                : Suppliers.memoize(() -> runsIn(Slice.byRecapsAfter(layers, archive.log(group.id()), logTail)));
        this.coverage = this::storedCoverage;
    }

    /** See {@link ArchiveView#assuming}. */
    GroupView(GroupView stored, Coverage assumed) {
        this.floor = stored.floor;
        this.kept = stored.kept;
        this.archive = stored.archive;
        this.manifests = stored.manifests;
        this.group = stored.group;
        this.layersTail = stored.layersTail;
        this.layers = stored.layers;
        this.logTail = stored.logTail;
        this.log = stored.log;
        this.bases = stored.bases;
        this.lines = stored.lines;
        this.unmergedSlices = stored.unmergedSlices;
        this.slicesToFold = stored.slicesToFold;
        this.coverage = () -> assumed;
    }

    private static List<RunRef> runsIn(List<Slice> slices) {
        return slices.stream().flatMap(slice -> slice.runs().stream()).toList();
    }

    public Group group() {
        return group;
    }

    /** A reader can do without a chain's newest link. Whoever lets data go cannot. */
    public GroupView requireSound() {
        archive.log(group.id()).requireSound(logTail);
        archive.layers(group.id()).requireSound(layersTail);
        return this;
    }

    /** A base is copied only while the log runs. So either the store gave a wrong answer, or the log's folder is lost. */
    public boolean seemsToLackItsLog() {
        return log.epochs().isEmpty() && !bases.isEmpty();
    }

    public LogState log() {
        return log;
    }

    public Layers layers() {
        return layers;
    }

    public Link<Layers, RunRef> layersTail() {
        return layersTail;
    }

    public Link<LogState, RunRef> logTail() {
        return logTail;
    }

    /** Those that no copy overrules and whose log is still kept, oldest first. */
    public List<Base> bases() {
        return lines.standing().stream()
                .filter(base -> !base.from().isBefore(layers.expired()))
                .toList();
    }

    /** Every base that the ledger or the layers name. Of two with one time, compaction's comes last. */
    public List<Base> storedBases() {
        return bases;
    }

    /** An older release's bases that a copy overrules. They stand in for it if it proves to be damaged. */
    public List<Base> overruledStandIns() {
        List<Base> standing = lines.standing();
        return layers.bases().stream()
                .filter(base -> base.line() == null && !standing.contains(base))
                .toList();
    }

    /** Of its bases and layers. A base that was patched shares all its runs with the later one of the same start. */
    public long storedBytes() {
        return bases.stream()
                        .filter(base -> layers.bases().stream()
                                .noneMatch(later -> later.from().equals(base.from())
                                        && later.time().isAfter(base.time())))
                        .mapToLong(Base::storedBytes)
                        .sum()
                + layers().layers().stream().mapToLong(Layer::storedBytes).sum();
    }

    /** The bases that times are or were read from, oldest first. Each takes over from the one before. */
    public List<Base> succession() {
        Map<ClusterTime, Base> byTime = new TreeMap<>();
        lines.standing().forEach(base -> byTime.put(base.time(), base));
        return List.copyOf(byTime.values());
    }

    /** The start of the copy from the database that {@code base} descends from. */
    public ClusterTime lineOf(Base base) {
        return lines.of(base);
    }

    /** Oldest first. A base that an older release compacted may be all that is left of a copy, so it has one too. */
    public List<Seam> seams() {
        Coverage coverage = coverage();
        List<Seam> seams = new ArrayList<>();
        for (Base after : succession()) {
            coverage.baseFor(after.time().previous())
                    .filter(before -> before.epoch() == after.epoch())
                    .filter(before -> after.line() == null || !lineOf(before).equals(lineOf(after)))
                    .filter(_ -> coverage.baseFor(after.time()).equals(Optional.of(after)))
                    .ifPresent(before -> seams.add(
                            new Seam(new Seam.Id(after.time(), lineOf(before), lineOf(after)), before, after)));
        }
        return seams;
    }

    /** What the earlier line and the log give for the seam's time. */
    public Sources sourcesBefore(Seam seam) {
        return sources(seam.before(), seam.time());
    }

    /** Otherwise a backup copied it from the database. */
    public boolean isCompacted(Base base) {
        return layers.bases().contains(base);
    }

    public List<RunRef> unmergedSlices() {
        return unmergedSlices.get();
    }

    public Coverage coverage() {
        return coverage.get();
    }

    private Coverage storedCoverage() {
        return new Coverage(group, log.epochs().stream().map(Epoch::extended).toList(), bases());
    }

    /** The base that is all there is of {@code time}, if that is a kept backup's and below the floor, or the whole log is gone. */
    public Optional<Base> keptBaseAt(ClusterTime time) {
        return time.isBefore(floor) || log.epochs().isEmpty()
                ? kept.get().writtenAt(time).flatMap(backup -> backup.baseOf(group))
                : Optional.empty();
    }

    public Sources sourcesAt(ClusterTime time) {
        Optional<List<String>> image = keptBaseAt(time).map(base -> List.of(base.manifest()));
        if (image.isPresent()) {
            RunSet noLog = RunSet.of(List.of());
            return new Sources(RunSet.listedIn(manifests, image.get(), image.get()), time, noLog, time);
        }
        Base base = coverage()
                .baseFor(time)
                .orElseThrow(() -> new Refused(
                        Refused.Kind.TIME, "group " + group.name() + " has no image and log for " + time.describe()));
        return sources(base, time);
    }

    /** Of an earlier time with the same catalog and metadata, if the log knows of one. That takes fewer layers and links. */
    public Optional<Sources> sourcesOfMetadataAt(ClusterTime time) {
        ClusterTime changed = log.metadataChanged();
        if (changed == null || changed.isAfter(time) || time.isBefore(floor)) {
            return Optional.empty();
        }
        return coverage()
                .baseFor(time)
                .filter(base -> log.openEpoch()
                        .filter(open -> open.number() == base.epoch())
                        .isPresent())
                .map(base -> sources(base, changed.max(base.time())));
    }

    /** The base of {@code time}, and the log for up to a second beyond it. */
    public Optional<Sources> sourcesJustAfter(ClusterTime time) {
        Coverage coverage = coverage();
        ClusterTime secondLater = ClusterTime.of(time.seconds() + 1, time.increment());
        return coverage.epochAt(time)
                .flatMap(epoch -> coverage.baseFor(time)
                        .map(base -> sources(base, epoch.settled().min(secondLater))));
    }

    /** {@code base} may be one that no backup has entered yet. */
    public Sources sources(Base base, ClusterTime time) {
        List<String> image = base.manifest().isEmpty() ? List.of() : List.of(base.manifest());
        return new Sources(
                RunSet.listedIn(manifests, image, image),
                base.from(),
                logRuns(base.from(), time),
                time,
                isCompacted(base) ? originOf(base) : null,
                this::originOf);
    }

    private Archive originOf(Fill fill) {
        if (fill.from() != null) {
            throw Sources.outOfReach(fill);
        }
        return archive;
    }

    private Sources.Compacted originOf(Base base) {
        return new Sources.Compacted() {
            @Override
            public boolean mayHoldWrongIds() {
                return !manifests.table(base.manifest()).hasIdsAsStored();
            }

            @Override
            public Optional<Sources> inputs() {
                List<Base> earlier =
                        bases().stream().takeWhile(other -> !other.equals(base)).toList();
                return new Coverage(group, coverage().epochs(), earlier)
                        .baseFor(base.time())
                        .map(source -> sources(source, base.time()));
            }
        };
    }

    /** Whether every change after {@code after} and up to {@code through} is stored. */
    public boolean isLogWhole(ClusterTime after, ClusterTime through) {
        Optional<Epoch> epoch = coverage().epochAt(through);
        return epoch.isPresent()
                && !epoch.get().start().isAfter(after)
                && !layers.expired().isAfter(after);
    }

    /** The runs that may hold a change with an effective time after {@code after} and up to {@code through}. */
    public RunSet logRuns(ClusterTime after, ClusterTime through) {
        Optional<ClusterTime> late = log.storedLateBy(after, through);
        // What stands in for a lost link has the time of its place in the chain, whatever its slice held.
        ClusterTime lastLink = late.orElse(through);
        List<Layer> merged = layers.layers().stream()
                .filter(layer ->
                        layer.newest().isAfter(after) && !layer.oldest().isAfter(lastLink))
                .toList();
        // Later slices hold only later changes, or late ones, and finding them takes a request for each link.
        List<RunRef> unmerged = late.isPresent() || through.isAfter(layers.reached()) ? slicesToFold.get() : List.of();
        return RunSet.listedIn(
                        manifests,
                        merged.stream().map(Layer::manifest).toList(),
                        merged.stream()
                                .filter(Layer::changesCatalog)
                                .map(Layer::manifest)
                                .toList())
                .plus(RunSet.of(unmerged))
                .filter(run -> run.newest().isAfter(after)
                        && !run.oldest().isAfter(run.object().contains(Chain.LINKS) ? lastLink : through));
    }

    public List<RunRef> runsOf(String manifest) {
        return new Manifest(archive.store(), manifest).runs();
    }
}
