package cutline.image;

import com.google.common.collect.Streams;
import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.LogPosition;
import cutline.archive.Manifest;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.fold.CatalogEntry;
import cutline.job.Hold;
import cutline.job.Site;
import cutline.mongo.Member;
import cutline.mongo.Release;
import cutline.oplog.Unsupported;
import cutline.owner.Lineage;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Sorter;
import cutline.run.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies one group's collections from the holder's own member, continuing from whatever earlier holders committed.
 *
 * <p>The catalog, read at one time, fixes what is copied. A document needs an image only if it lives unbroken from
 * that time until the image's last read: for any other, the log has an insert or a delete.
 */
public final class ImageCopy {
    private static final int CATALOG_RUN_BYTES = 8 << 20;

    private final Site site;
    private final Member member;
    private final Hold hold;
    private final Clock clock;
    private final ImageRequest request;
    private final Retries retries;
    private final RunReader reader;
    private final ChainWriter<ImageState, Chunk> writer;

    private ImageCopy(
            Site site, Hold hold, ImageRequest request, RunReader reader, ChainWriter<ImageState, Chunk> writer) {
        this.site = site;
        this.member = site.member();
        this.hold = hold;
        this.clock = site.clock();
        this.request = request;
        this.retries = new Retries(new Lag(site), hold);
        this.reader = reader;
        this.writer = writer;
    }

    public static Chain<ImageState, Chunk> chain(Archive archive, String backup, String group) {
        return new Chain<>(archive.store(), Archive.imageFolder(backup, group), ImageState.EMPTY, Chunk.class);
    }

    /** Takes the image chain over and returns once the image is whole, which it may be already. */
    public static Base run(Site site, Archive archive, Hold hold, ImageRequest request) {
        String group = site.group().id();
        Chain<ImageState, Chunk> chain = chain(archive, request.backup(), group);
        ChainWriter<ImageState, Chunk> writer = hold.takeOver(chain);
        Base finished = writer.state().base();
        boolean resumes = writer.state().epoch() == request.epoch()
                && !writer.state().from().isBefore(request.notBefore())
                && isOnThisTimeline(site, writer.state().witness());
        if (finished != null && resumes) {
            readCommitted(chain, writer, hold);
            return finished;
        }
        ImageCopy copy = new ImageCopy(site, hold, request, new RunReader(archive.store()), writer);
        Release release = Release.of(site.member().server());
        release.requireResumableScans();
        if (!resumes) {
            copy.storeCatalog();
        }
        Committed committed = readCommitted(chain, writer, hold);
        try (StuckTransactions stuck = new StuckTransactions(site, hold)) {
            return copy.finish(group, committed, copy.copyCollections(committed, release, stuck));
        }
    }

    /** After a forced reconfig, committed chunks may hold writes that the group has lost and the log never had. */
    private static boolean isOnThisTimeline(Site site, @Nullable LogPosition witness) {
        return witness == null || Lineage.await(site.member().server(), witness, site.clock()) != Lineage.LACKS;
    }

    private ImageState witnessed(ImageState state) {
        return state.seenAt(retries.get(() -> Lineage.newest(member.server())));
    }

    /** Also counts as read what a holder committed and then crashed before it had saved the count in its lease. */
    private static Committed readCommitted(
            Chain<ImageState, Chunk> chain, ChainWriter<ImageState, Chunk> writer, Hold hold) {
        Committed committed = Committed.read(chain, writer.tail(), hold::progressed);
        hold.addBytesRead(Math.max(0, committed.documentBytes() - hold.bytesRead()));
        return committed;
    }

    private void storeCatalog() {
        hold.note("reading the catalog");
        Chunk catalog;
        try (StuckTransactions stuck = new StuckTransactions(site, hold)) {
            Snapshots snapshots = new Snapshots(member.server(), request.notBefore(), stuck, clock);
            catalog = retries.get(() -> uploadCatalog(snapshots));
        }
        writer.commit(
                witnessed(new ImageState(
                        request.epoch(), catalog.time(), writer.tail().index() + 1, null)),
                List.of(catalog),
                catalog.objects());
    }

    private Chunk uploadCatalog(Snapshots snapshots) {
        try (Sorter sorter = new Sorter(CATALOG_RUN_BYTES)) {
            ClusterTime from = snapshots.listCatalog((entry, time) -> {
                Unsupported.refuse(entry);
                sorter.add(new Version(entry.key(), time, 0, Version.Kind.IMAGE, entry.toBytes()));
                hold.progressed();
            });
            try (Cursor<Version> sorted = sorter.sorted()) {
                List<RunRef> runs = Streams.stream(RunWriter.cut(sorted, CATALOG_RUN_BYTES))
                        .map(writer::put)
                        .toList();
                return new Chunk(runs, from, List.of());
            }
        }
    }

    /** Returns the time of the last read. */
    private ClusterTime copyCollections(Committed committed, Release release, StuckTransactions stuck) {
        Snapshots snapshots = new Snapshots(member.server(), committed.time(), stuck, clock);
        Pace pace = new Pace(request.bytesPerSecond(), clock, retries.lag()::measure);
        Copying copying = new Copying(
                new Scanner(snapshots, retries, release, clock),
                pace,
                new Committer(writer, committed, () -> witnessed(writer.state())),
                reader);
        stuck.commitWith((runs, time) -> {
            copying.requireSameRecordIds(); // A rollback can make a committed transaction a prepared one again.
            snapshots.readAt(time);
            copying.commit(runs, List.of());
        });
        List<List<Part>> tasks = new Planner(copying).plan(sources(committed));
        hold.note("copying");
        new Workers(copying).copy(tasks);
        return snapshots.newest();
    }

    private List<Source> sources(Committed committed) {
        try (Cursor<Version> entries = reader.scan(committed.runsOf(Key.CATALOG), KeyRange.of(Key.CATALOG))) {
            return Streams.stream(entries)
                    .map(entry -> Source.of(CatalogEntry.fromBytes(entry.body())))
                    .toList();
        }
    }

    private Base finish(String group, Committed committed, ClusterTime time) {
        List<RunRef> runs = committed.runs();
        String manifest = writer.put(Manifest.encode(runs));
        ImageState state = writer.state();
        long storedBytes = RunRef.storedBytes(runs);
        Base base = new Base(group, state.epoch(), state.from(), time, manifest, committed.rawBytes(), storedBytes);
        writer.commitLast(
                witnessed(new ImageState(state.epoch(), state.from(), state.firstLink(), base)),
                List.of(),
                List.of(manifest));
        hold.report(base.rawBytes(), base.rawBytes());
        return base;
    }
}
