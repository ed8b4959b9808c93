package cutline.rebuild;

import cutline.control.Control;
import cutline.control.LargeRow;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.peers.PeerDirectory;
import cutline.oplog.LoggedSessions;
import cutline.restore.files.FilesRows;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.bson.BsonDocument;

/** The control rows through which one rebuild's leader and members talk. */
public record RebuildRows(Control control, String operation) {
    private static final String PREFIX = "rebuild/run/";

    /** As long as a result. */
    private static final Duration KEPT = Duration.ofDays(14);

    private static final Duration SILENT_AFTER = Duration.ofSeconds(20);

    public record Torn(List<TornTransaction> transactions) {}

    public record LastWrites(List<LoggedSessions.LastWrite> writes) {}

    public RebuildState state() {
        return states().value(Rows.ONLY).orElse(RebuildState.NEW);
    }

    /** Returns the state that stands. */
    RebuildState advance(UnaryOperator<RebuildState> step) {
        states().insert(Rows.ONLY, RebuildState.NEW);
        return states().update(Rows.ONLY, step).orElseThrow();
    }

    /** It is there once the log has been mended. */
    public LargeRow<SeedPlan> plan() {
        return new LargeRow<>(control.table().forDocuments(), id("plan"), SeedPlan.class);
    }

    public LargeRow<MemberPlan> memberPlan() {
        return new LargeRow<>(control.table().forDocuments(), id("for-member"), MemberPlan.class);
    }

    /** Members need them last, so they are worked out during the build. */
    public LargeRow<LastWrites> lastWrites() {
        return new LargeRow<>(control.table().forDocuments(), id("sessions"), LastWrites.class);
    }

    public LargeRow<StaleDocuments> stale() {
        return new LargeRow<>(control.table().forDocuments(), id("stale"), StaleDocuments.class);
    }

    public LargeRow<Torn> torn() {
        return new LargeRow<>(control.table().forDocuments(), id("torn"), Torn.class);
    }

    /** That of the first member to have made one. Sizes in the store change, and with them what is worth writing. */
    public LargeRow<BuildRequest> buildRequest() {
        return new LargeRow<>(control.table().forDocuments(), id("request"), BuildRequest.class);
    }

    public LargeRow<BuiltSums> built() {
        return new LargeRow<>(control.table().forDocuments(), id("built"), BuiltSums.class);
    }

    public PeerDirectory peerDirectory() {
        return FilesRows.peerDirectory(control, id(""));
    }

    /** Without those of agents that have fallen silent. */
    public List<SeedReport> recentReports() {
        return reports().list().stream()
                .filter(row -> row.age().compareTo(SILENT_AFTER) < 0)
                .map(Row::value)
                .toList();
    }

    /** Named by host. */
    public Rows<SeedReport> reports() {
        return new Rows<>(control.table(), id("member/"), SeedReport.class);
    }

    public static void forgetOld(Control control) {
        for (Row<BsonDocument> row : control.table().list(List.of(PREFIX))) {
            if (row.id().endsWith("/state") && row.age().compareTo(KEPT) > 0) {
                String prefix = row.id().substring(0, row.id().lastIndexOf('/') + 1);
                control.table().forDocuments().deleteUnder(prefix, List.of(row.id()));
                control.table().deleteUnder(prefix, List.of());
            }
        }
    }

    private Rows<RebuildState> states() {
        return new Rows<>(control.table(), id("state"), RebuildState.class);
    }

    private String id(String name) {
        return PREFIX + operation + "/" + name;
    }
}
