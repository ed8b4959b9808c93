package cutline.restore.files;

import cutline.archive.Group;
import cutline.control.Control;
import cutline.control.LargeRow;
import cutline.control.LateMember;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuiltFiles;
import cutline.filebuild.peers.PeerCard;
import cutline.filebuild.peers.PeerDirectory;
import cutline.restore.fence.Tripwire;
import cutline.restore.protocol.FilesRowIds;
import cutline.restore.protocol.LostStore;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The rows between one group's holder and its members, in one restore.
 *
 * <ol>
 *   <li>The holder fixes the {@link #buildRequest}. A group without one has nothing to write.
 *   <li>Each member builds and offers its result as {@link #built}. The first stands, and no other digest is adopted.
 *   <li>The holder inserts the witnesses and the {@link Tripwire} and fixes the {@link #swapPlan}.
 *   <li>Members stop when {@link #restarts} lets them, take their files, and are checked. They say so in {@link #report}.
 *   <li>The holder raises the {@link #armNotice}, and arms the tripwire.
 * </ol>
 *
 * All but the notice are removed when the restore has ended. The request and the plan stay while the group has a {@link LateMember}.
 */
public final class FilesRows {
    private static final String NOTICES = "restore/armed/";

    private final Control control;
    private final Group group;
    private final String operation;
    private final String prefix;

    public record GivenUp(String why) {}

    public FilesRows(Control control, String operation, Group group) {
        this.control = control;
        this.group = group;
        this.operation = operation;
        this.prefix = FilesRowIds.prefixOf(operation, group);
    }

    /** Whether {@code id} is, or starts, only rows that the holder and members of {@code group} write. */
    static boolean isOf(Group group, String id) {
        return id.equals(NOTICES + group.id())
                || (id.startsWith(FilesRowIds.PREFIX) && id.contains("/" + group.id() + "/"));
    }

    void noteLostStore() {
        LostStore.note(control, operation);
    }

    static LargeRow<FilesTerms> terms(Control control, String operation) {
        return new LargeRow<>(control.table(), FilesRowIds.PREFIX + operation + "/terms", FilesTerms.class);
    }

    static LargeRow<DatabaseHomes> homes(Control control, String operation, int round) {
        return new LargeRow<>(
                control.table(), FilesRowIds.PREFIX + operation + "/round/" + round + "/homes", DatabaseHomes.class);
    }

    LargeRow<CreatedCopies> createdCopies() {
        return new LargeRow<>(control.table(), prefix + "created", CreatedCopies.class);
    }

    /** Of a staging collection that is about to be dropped and created again. */
    LargeRow<StagingReset.Definition> definition(UUID collection) {
        return new LargeRow<>(control.table(), prefix + "definition/" + collection, StagingReset.Definition.class);
    }

    /** As it was before the builds. */
    LargeRow<RoutePlan> routePlan() {
        return new LargeRow<>(control.table(), prefix + "routes", RoutePlan.class);
    }

    /** What the review of the built files has refused. */
    LargeRow<RoutePlan> refusals() {
        return new LargeRow<>(control.table(), prefix + "refused", RoutePlan.class);
    }

    RoutePlan amendedRoutePlan() {
        return routePlan()
                .value()
                .orElse(RoutePlan.ALL_WRITTEN)
                .amendedBy(refusals().value().orElse(RoutePlan.ALL_WRITTEN).loads());
    }

    /** The last amendment: the group loads all that it would have written. */
    void noteGivenUp(String why) {
        givenUp().put(Rows.ONLY, new GivenUp(why));
    }

    Optional<String> whyGivenUp() {
        return givenUp().value(Rows.ONLY).map(GivenUp::why);
    }

    private Rows<GivenUp> givenUp() {
        return new Rows<>(control.table(), prefix + "given-up", GivenUp.class);
    }

    /** It holds the ids of erased documents. */
    public LargeRow<BuildRequest> buildRequest() {
        return new LargeRow<>(control.table().forDocuments(), prefix + FilesRowIds.BUILD_REQUEST, BuildRequest.class);
    }

    /** It holds the witnesses, which are whole documents. */
    public LargeRow<BuiltFiles> built() {
        return new LargeRow<>(control.table().forDocuments(), prefix + "built", BuiltFiles.class);
    }

    public PeerDirectory peerDirectory() {
        return peerDirectory(control, prefix);
    }

    /** Not in the ordinary table, where any {@code operator} could publish a key, and so read documents and forge them. */
    public static PeerDirectory peerDirectory(Control control, String prefix) {
        Rows<PeerCard> cards = new Rows<>(control.table().forDocuments(), prefix + "peer/", PeerCard.class);
        return new PeerDirectory() {
            @Override
            public void publish(PeerCard card) {
                cards.put(card.host(), card);
            }

            @Override
            public List<PeerCard> cards() {
                return cards.list().stream().map(Row::value).toList();
            }
        };
    }

    public LargeRow<FileSwapPlan> swapPlan() {
        return new LargeRow<>(control.table(), prefix + FilesRowIds.SWAP_PLAN, FileSwapPlan.class);
    }

    public RestartPermit restarts() {
        return restartRow().value(Rows.ONLY).orElse(RestartPermit.NONE);
    }

    RestartPermit permit(UnaryOperator<RestartPermit> change) {
        while (true) {
            Optional<Row<RestartPermit>> seen = restartRow().get(Rows.ONLY);
            RestartPermit next = change.apply(seen.map(Row::value).orElse(RestartPermit.NONE));
            if (restartRow().writeOver(seen, Rows.ONLY, next).isPresent()) {
                return next;
            }
        }
    }

    private Rows<RestartPermit> restartRow() {
        return new Rows<>(control.table(), prefix + "restarts", RestartPermit.class);
    }

    public void report(MemberReport report) {
        reportRows().put(report.host(), report);
    }

    public List<MemberReport> reports() {
        return datedReports().stream().map(Row::value).toList();
    }

    Set<String> verifiedHosts() {
        return reports().stream()
                .filter(report -> report.stage() == MemberReport.Stage.VERIFIED)
                .map(MemberReport::host)
                .collect(Collectors.toSet());
    }

    List<Row<MemberReport>> datedReports() {
        return reportRows().list();
    }

    private Rows<MemberReport> reportRows() {
        return new Rows<>(control.table(), prefix + "member/", MemberReport.class);
    }

    /** The newest restore whose tripwire may have been armed in {@code group}. */
    public static Optional<ArmNotice> armNotice(Control control, Group group) {
        return notices(control).value(group.id());
    }

    void raise(ArmNotice notice) {
        Rows<ArmNotice> notices = notices(control);
        if (notices.insert(group.id(), notice).isEmpty()) {
            notices.update(group.id(), last -> notice.tripwireAt().isAfter(last.tripwireAt()) ? notice : last);
        }
    }

    void note(LateMember member) {
        control.lateMembers(group).insert(member.name(), member);
    }

    Group group() {
        return group;
    }

    private static Rows<ArmNotice> notices(Control control) {
        return new Rows<>(control.table(), NOTICES, ArmNotice.class);
    }
}
