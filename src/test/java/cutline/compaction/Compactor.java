package cutline.compaction;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.retention.Retention;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.function.Function;

/** One holder of a group's compaction job, whose steps a test takes itself. Its pieces are small, so drafts are common. */
public final class Compactor {
    public static final Duration WEEK = Duration.ofDays(7);
    private static final Tiers TIERS = Tiers.of(WEEK);
    private static final long PIECE_BYTES = 100_000;

    private final LayerMerger merger;
    private final BaseWriter bases;
    private final KeptBaseWriter keptBases;
    private final SeamJudge seams;
    private final Retention retention;

    public Compactor(Archive archive, Group group, long token) {
        this(archive, group, token, PIECE_BYTES);
    }

    public Compactor(Archive archive, Group group, long token, long pieceBytes) {
        this(archive, group, token, pieceBytes, 1, _ -> archive);
    }

    public Compactor(
            Archive archive,
            Group group,
            long token,
            long pieceBytes,
            int piecesAtOnce,
            Function<StoreAddress, Archive> otherStores) {
        LayersWriter writer = new LayersWriter(archive.layers(group.id()).takeOver(token, "holder " + token), () -> {});
        merger = new LayerMerger(archive, group.id(), writer, pieceBytes);
        bases = new BaseWriter(archive, group, writer, pieceBytes, piecesAtOnce, otherStores, _ -> {});
        keptBases = new KeptBaseWriter(archive, group, () -> {}, pieceBytes, piecesAtOnce);
        seams = new SeamJudge(archive, group, writer);
        retention = new Retention(archive, group);
    }

    public boolean mergeLog() {
        return merger.step(TIERS);
    }

    public boolean writeBase() {
        return bases.step();
    }

    public boolean writeKeptBase() {
        return keptBases.step();
    }

    public void judgeSeams() {
        boolean more = true;
        while (more) {
            more = seams.step();
        }
    }

    public void retain() {
        retention.round(WEEK);
    }

    /** Finishes all the work there is, and removes all the garbage. */
    public void settle() {
        for (int round = 0; round < 4; round++) {
            boolean more = true;
            while (more) {
                more = mergeLog() || writeBase() || writeKeptBase();
            }
            retain();
        }
    }
}
