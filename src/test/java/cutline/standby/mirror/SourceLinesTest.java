package cutline.standby.mirror;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.GroupView;
import cutline.archive.Seam;
import cutline.base.ClusterTime;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.fold.Folded;
import cutline.job.HeldLease;
import cutline.past.GroupAt;
import cutline.retention.Deletion;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Runs;
import cutline.store.MemoryStore;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which of the source's bases a mirror believes. */
class SourceLinesTest {

    private static final int HOUR = 3_600;

    private final Archive archive = new Archive(new MemoryStore());
    private final RunReader reader = new RunReader(archive.store());
    private final ModelGroup group = new ModelGroup(archive, PLAIN, new Random(1), 20);
    private final Compactor compactor = new Compactor(archive, PLAIN, 1);
    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final HeldLease heldLease = new HeldLease(
            control,
            clock,
            control.leases().claim("standby", PLAIN, "host", "run").orElseThrow());
    private final Set<ClusterTime> held = new HashSet<>();

    @BeforeEach
    void takeAFirstBackup() {
        group.done("first", group.copy("first", 1));
        group.advance(10, 5);
        held.add(lines().lineAt(group.now()));
    }

    @Test
    void itStaysOnItsLineUntilASeamHasAVerdict() {
        List<byte[]> logged = documents(span(null).at(group.now()));
        group.changeUnlogged();
        group.done("full", group.copy("full", 1));
        group.advance(10, 0);

        Seam seam = lines().uncrossed(held, group.now()).orElseThrow();
        assertThat(documents(span(seam).at(group.now()))).containsExactlyElementsOf(logged);
        assertThat(documents(span(null).at(group.now())).getFirst()).isNotEqualTo(logged.getFirst());
        assertThat(held).containsExactly(lines().lineAt(seam.time().previous()));

        compactor.judgeSeams();
        assertThat(lines().uncrossed(held, group.now())).isEmpty();
    }

    @Test
    void aSeamThatWillNeverGetAVerdictJoinsNothing() {
        takeAnImageBecauseOf(BadHistory.Kind.DAMAGED);

        assertThat(lines().uncrossed(held, group.now())).isEmpty();
        held.add(lines().lineAt(group.now()));
        assertThat(lines().areJoined(held)).isFalse();
    }

    @Test
    void aVerdictOutlastsItsImage() {
        group.done("full", group.copy("full", 1));
        group.advance(10, 5);
        compactor.judgeSeams();
        held.add(lines().lineAt(group.now()));

        new Deletion(archive, "full").apply();

        assertThat(held).hasSize(2);
        assertThat(lines().differing(held, false)).contains(Set.of());
    }

    @Test
    void itLeavesALineThatIsKnownToBeWrong() {
        takeAnImageBecauseOf(BadHistory.Kind.WRONG);

        assertThat(lines().uncrossed(held, group.now())).isEmpty();
    }

    @Test
    void aCopyThatOnlyTheNewestBaseContradictsIsKeptAndReported() {
        MirrorSamples samples = new MirrorSamples(new MirrorContext(null, null, archive, heldLease, clock, null));
        SourceSpan early = span(null);
        assertThat(samples.isWrong(
                        UUID.randomUUID(), state -> !state.equals(early.at(group.now())), early, group.now()))
                .as("with one base, there is no second opinion")
                .isTrue();

        IntStream.range(0, 2).forEach(_ -> group.churn(2 * HOUR));
        compactor.settle();
        SourceSpan span = span(null);
        assertThat(documents(span.fromOldestBase(group.now()).orElseThrow()))
                .containsExactlyElementsOf(documents(span.at(group.now())));
        assertThat(samples.isWrong(UUID.randomUUID(), _ -> false, span, group.now()))
                .isTrue();
        assertThat(samples.due()).isEmpty();

        assertThat(samples.isWrong(UUID.randomUUID(), state -> !state.equals(span.at(group.now())), span, group.now()))
                .isFalse();
        assertThat(samples.due().orElseThrow()).contains("backup --full");
    }

    private void takeAnImageBecauseOf(BadHistory.Kind kind) {
        archive.withdrawals()
                .report(new BadHistory("g", kind, group.now().previous(), group.now()), null, "bad", Instant.EPOCH);
        group.advance(10, 0);
        group.done("mend", group.copy("mend", 1));
    }

    private static List<byte[]> documents(GroupAt state) {
        return state.documents(KeyRange.of(Runs.collection(0)))
                .map(Folded::bytes)
                .toList();
    }

    private SourceSpan span(@Nullable Seam uncrossed) {
        return new SourceSpan(view(), reader, group.now(), group.now(), uncrossed);
    }

    private SourceLines lines() {
        return new SourceLines(view(), reader, archive.withdrawals(), heldLease);
    }

    private GroupView view() {
        return archive.view().groups().getFirst();
    }
}
