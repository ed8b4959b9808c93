package cutline.restore.files;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.control.Control;
import cutline.control.LateMember;
import cutline.control.Row;
import cutline.mongo.Connector;
import cutline.mongo.MemberSettings;
import cutline.mongo.MemberStatus;
import cutline.mongo.PinnedConnection;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.bson.BsonValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts the secondaries that have an arm ahead of them and lack its files into maintenance mode, where they serve no read. It needs no
 * agent beside them. Nobody has to end the mode, as that run of the server ends at the arm, if not sooner. So a request goes over the
 * connection that showed the lack, and can reach no later run however late it is.
 */
public final class MembersWithoutFiles {
    private static final Logger LOG = LoggerFactory.getLogger(MembersWithoutFiles.class);

    /** User writes may be blocked. What is under way by then goes on unawaited. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

    private static final Duration PROBE = Duration.ofSeconds(5);

    private final Control control;
    private final Connector connector;
    private final Group group;
    private final Server primary;

    public MembersWithoutFiles(Control control, Connector connector, Group group, Server primary) {
        this.control = control;
        this.connector = connector;
        this.group = group;
        this.primary = primary;
    }

    /** For a group that is armed. It goes by the configuration as it is now, so it also finds a member that has just joined. */
    void withdrawBeforeSwitch(String operation) {
        Thread work = Thread.startVirtualThread(() -> {
            try {
                Set<String> verified = new FilesRows(control, operation, group).verifiedHosts();
                FilesRows.armNotice(control, group)
                        .filter(notice -> notice.operation().equals(operation))
                        .ifPresent(notice -> withdraw(notice, host -> !verified.contains(host), () -> true));
            } catch (RuntimeException e) {
                LOG.warn("cannot look for members of {} that lack their files", group.name(), e);
            }
        });
        Uninterruptibles.joinUninterruptibly(work, LONGEST_WAIT);
    }

    /** For those that return after their restore has ended. It may have ended between its notice and its arm. */
    public void withdrawLate() {
        for (Row<LateMember> row : control.lateMembers(group).list()) {
            LateMember late = row.value();
            if (late.isOpen() && !control.operations().isRunning(late.operation())) {
                ArmNotice notice = new ArmNotice(late.operation(), late.tripwireAt());
                withdraw(notice, late.host()::equals, () -> TripwireProbe.hasArm(primary, notice));
            }
        }
    }

    private void withdraw(ArmNotice notice, Predicate<String> suspect, BooleanSupplier isArmed) {
        List<String> hosts =
                primary.run(Server.ADMIN, Server.command("replSetGetStatus"), PROBE).getArray("members").stream()
                        .map(BsonValue::asDocument)
                        .filter(member -> Fields.text(member, "stateStr").equals("SECONDARY"))
                        .map(member -> Fields.text(member, "name"))
                        .filter(suspect)
                        .toList();
        if (hosts.isEmpty()) {
            return;
        }
        // A delayed copy is old on purpose.
        Set<String> delayed = MemberSettings.of(primary, PROBE).stream()
                .filter(member -> member.delaySeconds() > 0)
                .map(MemberSettings::host)
                .collect(Collectors.toSet());
        Parallel.forEach(hosts.size(), hosts, host -> {
            if (!delayed.contains(host)) {
                withdraw(notice, host, isArmed);
            }
        });
    }

    private void withdraw(ArmNotice notice, String host, BooleanSupplier isArmed) {
        try (PinnedConnection connection = new PinnedConnection(connector, host)) {
            Server member = connection.server();
            MemberStatus status =
                    MemberStatus.parse(member.run(Server.ADMIN, Server.command("replSetGetStatus"), PROBE));
            boolean lacksFiles = status.state().equals("SECONDARY")
                    && (notice.tripwireAt().isAfter(status.applied())
                            || TripwireProbe.hasBallast(member, notice.operation())
                                    .orElse(false));
            if (lacksFiles && isArmed.getAsBoolean()) {
                member.run(Server.ADMIN, Fields.of("replSetMaintenance", true), PROBE);
                LOG.info("{} lacks the files of restore {}, and serves no more reads", host, notice.operation());
            }
        } catch (MongoException e) {
            LOG.debug("{} does not answer, and so serves no reads", host, e);
        }
    }
}
