package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.ConnectionString;
import cutline.agent.RequiredJobs.Duty;
import cutline.agent.RequiredJobs.Needs;
import cutline.base.Clock;
import cutline.control.Lease;
import cutline.control.Leases;
import cutline.control.ManualClock;
import cutline.control.Row;
import cutline.job.AgentContext;
import cutline.job.Job;
import cutline.job.RunningAttempt;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.mongo.Connector;
import cutline.mongo.Member;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A turn ends while the control tables take no writes. The agent's clock then stands still, so it never claims again. */
class JobSchedulerIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Node node;

    private final Clock clock = new ManualClock();
    private final CountDownLatch jobFails = new CountDownLatch(1);
    private final CountDownLatch turnEnded = new CountDownLatch(1);
    private AgentContext context;
    private Leases leases;
    private ControlReader reader;
    private JobScheduler jobScheduler;

    @BeforeAll
    static void start() {
        node = LAB.cluster(ClusterSpec.replicaSet().members(1).testCommands())
                .members()
                .getFirst();
    }

    @BeforeEach
    void leaveALeaseBehind() {
        Member member = Member.at(LAB.closing(new Connector(new ConnectionString(node.uri()))), node.address());
        Member.Place place = member.locate().orElseThrow();
        reader = new ControlReader(place.cluster().control(), place.group(), clock);
        context = new AgentContext(
                member,
                place,
                _ -> {
                    throw new UnsupportedOperationException("the job needs no store");
                },
                reader::controlSnapshot,
                clock);
        leases = context.control().leases();
        leases.all().forEach(leases::delete);
        Fitness fitness = new Fitness(member, clock);
        fitness.probe();
        jobScheduler = new JobScheduler(
                new AgentLoop.Claimant(context.control(), context.group(), member.host(), clock),
                fitness,
                reader,
                _ -> Optional.empty(),
                turn -> RunningAttempt.start(turn, clock, turnEnded::countDown));
        step();

        refuseWrites("alwaysOn");
        jobFails.countDown();
        assertThat(Uninterruptibles.awaitUninterruptibly(turnEnded, Await.PATIENCE))
                .isTrue();
        refuseWrites("off");
        assertThat(lease().value().state()).isEqualTo(Lease.State.HELD);
    }

    @Test
    void theAgentFreesItOnceTheTablesAreBack() {
        step();

        assertThat(lease().value().state()).isEqualTo(Lease.State.RELEASED);
    }

    @Test
    void itLeavesASuccessorsLeaseAloneEvenOnItsOwnHost() {
        leases.reopen(lease());
        Row<Lease> successor = leases.claim(
                        Lease.LOG, context.group(), context.member().host(), "another run")
                .orElseThrow();

        step();

        assertThat(lease().version()).isEqualTo(successor.version());
    }

    private void step() {
        Job job = _ -> {
            Uninterruptibles.awaitUninterruptibly(jobFails);
            throw new IllegalStateException("the config group is away");
        };
        reader.markStale();
        reader.readIfDue();
        jobScheduler.fill(Map.of(new Duty(Lease.LOG, null, Needs.NOTHING), () -> job));
    }

    private Row<Lease> lease() {
        return leases.get(Lease.LOG, context.group()).orElseThrow();
    }

    private static void refuseWrites(String mode) {
        node.admin(new Document("configureFailPoint", "failCommand")
                .append("mode", mode)
                .append("data", Document.parse("{failCommands: ['findAndModify'], errorCode: 8}")));
    }
}
