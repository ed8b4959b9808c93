package cutline.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.retention.Deletion;
import cutline.retention.ExpiryRule;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WithdrawalsTest {
    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 50);

    @BeforeEach
    void storeAHundredSeconds() {
        group.done("first", group.copy("first", 1));
        group.advance(99, 10);
    }

    @Test
    void timesLeaveTheWindowAndComeBackInPart() {
        withdraw(20, 60, null);
        assertThat(spans(archive.view())).containsExactly(new Span(at(1), at(20)), new Span(at(60).next(), at(100)));
        assertThatThrownBy(() -> archive.view().groupsAt(at(60)))
                .isInstanceOf(Refused.class)
                .hasMessageContainingAll("is withdrawn for the whole cluster", "a reason");

        archive.withdrawals().reverse(at(30), at(40), null);
        assertThat(archive.view().withdrawn())
                .extracting(Withdrawal::span)
                .containsExactly(new Span(at(20).next(), at(30)), new Span(at(40).next(), at(60)));
    }

    @Test
    void oneCollectionsTimesAreRefusedOnlyToItsReaders() {
        withdraw(20, 60, "shop.orders");

        for (List<String> names : List.of(
                List.<String>of(),
                List.of("shop"),
                List.of("a.b", "shop.orders"),
                List.of("shop.system.buckets.orders"))) {
            assertThat(archive.view().about(names).window().contains(at(30)))
                    .as("%s", names)
                    .isFalse();
        }
        for (String name : List.of("shop.orders.old", "shop.order", "sho", "shops")) {
            assertThat(archive.view().about(List.of(name)).window().contains(at(30)))
                    .as(name)
                    .isTrue();
        }

        archive.withdrawals().reverse(at(0), at(100), "shop.other");
        assertThat(archive.view().withdrawn()).hasSize(1);
        archive.withdrawals().reverse(at(0), at(100), "shop");
        assertThat(archive.view().withdrawn()).isEmpty();
    }

    @Test
    void badHistoryLastsUntilAnImageThatStartsAfterIt() {
        Base tooEarly = group.copy("early", 1);
        assertThat(reportWrong(20, 100)).isTrue();
        group.advance(10, 1);
        group.done("early", tooEarly);
        assertThat(spans(archive.view())).containsExactly(new Span(at(1), at(20)));
        assertThat(wanted()).contains(at(100));

        group.done("second", group.copy("second", 1));
        group.advance(10, 1);
        assertThat(spans(archive.view())).containsExactly(new Span(at(1), at(20)), new Span(at(110), at(120)));
        assertThat(wanted()).isEmpty();
    }

    @Test
    void badHistoryThatWasPutBackStillGetsItsImageAndIsNotReportedAgain() {
        reportWrong(20, 100);
        archive.withdrawals().reverse(at(0), at(100), null);

        assertThat(reportWrong(20, 100)).isFalse();
        assertThat(spans(archive.view())).containsExactly(new Span(at(1), at(100)));
        assertThat(wanted()).contains(at(100));
    }

    @Test
    void nothingIsCompactedIntoAnImageFromBadHistory() {
        reportWrong(20, 100);
        Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);
        for (int hour = 0; hour < 6; hour++) {
            group.advance(3_600, 200);
            compactor.settle();
        }
        assertThat(archive.view().groups().getFirst().layers().bases()).isEmpty();
    }

    @Test
    void theImageThatEndsAWithdrawalIsNeededByLaterBackups() {
        reportWrong(20, 100);
        group.advance(10, 1);
        group.done("second", group.copy("second", 1));
        group.advance(10, 1);
        group.done("hourly");

        assertThatThrownBy(() -> new Deletion(archive, "second").apply()).hasMessageContaining("hourly depends on");
    }

    @Test
    void theFloorStopsAtTheLastBackupThatIsNotWithdrawn() {
        group.done("hourly");
        reportWrong(20, 100);
        group.advance(86_400, 1);

        assertThat(new ExpiryRule(archive, Duration.ofHours(1)).apply().floor()).isEqualTo(at(1));
    }

    private void withdraw(int after, int through, String only) {
        archive.withdrawals().withdraw(new Withdrawal(at(after), at(through), only, "a reason", Instant.EPOCH, null));
    }

    private boolean reportWrong(int after, int latest) {
        BadHistory bad = new BadHistory(ModelGroup.PLAIN.id(), BadHistory.Kind.WRONG, at(after), at(latest));
        return archive.withdrawals().report(bad, null, "a reason", Instant.EPOCH);
    }

    private Optional<ClusterTime> wanted() {
        ArchiveView view = archive.view();
        return view.imageWantedAfter(view.groups().getFirst());
    }

    private static List<Span> spans(ArchiveView view) {
        return view.window().spans();
    }

    private static ClusterTime at(int second) {
        return ClusterTime.of(ModelGroup.START + second, 0);
    }
}
