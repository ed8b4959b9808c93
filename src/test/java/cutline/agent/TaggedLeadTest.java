package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.agent.RequiredJobs.Duty;
import cutline.agent.RequiredJobs.Needs;
import cutline.archive.KeepPolicy;
import cutline.backup.BackupRequest;
import cutline.backup.Backups;
import cutline.compaction.ModelGroup;
import cutline.control.BackupRules;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.Leases;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Silence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who gets a backup's part when attempts at it keep failing. The tagged agent always asks first. */
class TaggedLeadTest {
    private static final String BACKUP = "b1";

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final List<String> holders = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTaggedMemberThatFailsTwiceLeavesTheNextAttemptToAPeer(boolean dies) {
        control.ruleRows()
                .put(Rows.ONLY, new BackupRules(null, 0, Map.of("use", "backup"), KeepPolicy.NONE, List.of()));
        control.operations().start(Backups.operation(BACKUP, "ann", clock.now(), new BackupRequest(true, 0)));

        for (int attempt = 0; attempt < 4; attempt++) {
            letThemClaim();
            Row<Lease> held = control.leases().get(BACKUP, ModelGroup.PLAIN).orElseThrow();
            holders.add(held.value().claimed().host());
            if (dies) {
                clock.sleep(Leases.TERM.plusSeconds(1));
            } else {
                control.leases()
                        .change(
                                held,
                                lease -> lease.failedWith("no upload", clock.now())
                                        .in(Lease.State.RELEASED));
            }
        }

        assertThat(holders).containsExactly("tagged", "tagged", "peer", "tagged");
    }

    /** Both agents have just started, so neither remembers an attempt. */
    private void letThemClaim() {
        List<Runnable> agents = List.of(agent("tagged", Duration.ZERO), agent("peer", Duration.ofSeconds(7)));
        try {
            for (int second = 0; second < 60; second++) {
                agents.forEach(Runnable::run);
                clock.sleep(Duration.ofSeconds(1));
            }
        } catch (CancellationException claimed) {
            return;
        }
        throw new AssertionError("nobody claimed it");
    }

    /** One step of its loop, which throws once it has the lease. */
    private Runnable agent(String host, Duration forTagged) {
        ControlReader reader = new ControlReader(control, ModelGroup.PLAIN, clock);
        JobScheduler scheduler = new JobScheduler(
                new AgentLoop.Claimant(control, ModelGroup.PLAIN, host, clock),
                new Fit(forTagged),
                reader,
                _ -> Optional.empty(),
                _ -> {
                    throw new CancellationException();
                });
        return () -> {
            reader.markStale();
            reader.readIfDue();
            scheduler.fill(Map.of(new Duty(BACKUP, null, Needs.FIT_MEMBER), () -> _ -> {}));
        };
    }

    private record Fit(Duration forTagged) implements MemberFitness {
        @Override
        public Optional<String> problem() {
            return Optional.empty();
        }

        @Override
        public Optional<String> lastingProblem() {
            return Optional.empty();
        }

        @Override
        public Duration waitBeforeClaiming(boolean primaryFirst, Duration forBeingBusy) {
            return Duration.ZERO;
        }

        @Override
        public Duration waitForTagged(Map<String, String> tags) {
            return forTagged;
        }
    }
}
