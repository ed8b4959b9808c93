package cutline.agent;

import com.google.common.collect.Streams;
import cutline.control.AgentFault;
import cutline.control.AgentInfo;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.job.AgentContext;
import cutline.mongo.MemberSettings;
import cutline.mongo.MemberStatus;
import cutline.store.KeyFile;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells the cluster that the agent is alive and what it can do: regularly, and soon after that changes. */
final class Heartbeat {
    private static final Duration AT_SOONEST = Duration.ofSeconds(2);

    /** So that a restore is not refused for a disk that has just been cleared. */
    private static final double NOTABLE_DISK_CHANGE = 0.1;

    private final AgentContext context;
    private final Fitness fitness;
    private final Readiness readiness;
    private final RecurringFailures lapses;
    private final MemberLoopThread files;
    private final DiskGauge disk;
    private final Rows<AgentInfo> agents;
    private final String version;
    private final List<String> supported = Stream.concat(
                    RequiredJobs.SUPPORTED.stream(), KeyFile.fromEnvironment().map(_ -> AgentInfo.ENCRYPTION).stream())
            .toList();
    private @Nullable Row<AgentInfo> last;
    private Duration sentAt = Duration.ZERO;

    Heartbeat(
            AgentContext context,
            Fitness fitness,
            Readiness readiness,
            RecurringFailures lapses,
            MemberLoopThread files,
            String version) {
        this.files = files;
        this.disk = new DiskGauge(context.clock());
        this.context = context;
        this.fitness = fitness;
        this.readiness = readiness;
        this.lapses = lapses;
        this.version = version;
        // One refused login closes all of a client's connections. This one needs no second, so it outlives its
        // password.
        this.agents = context.place().controlFor("heartbeat").agents();
    }

    AgentInfo.Abilities abilities() {
        Optional<AgentFault> fault = readiness.fault();
        return new AgentInfo.Abilities(
                supported,
                fault.map(AgentFault::text).orElse(null),
                fitness.trouble().orElse(null),
                fitness.setting().orElse(null),
                Streams.concat(lapses.lasting().stream(), files.warnings().stream(), readiness.warning().stream())
                        .toList(),
                Readiness.temporaryBytes(),
                files.access(),
                fitness.dataMembers(),
                disk.latest(),
                fault.map(AgentFault::kind).orElse(null));
    }

    void sendIfDue() {
        if (fitness.status().filter(MemberStatus::isReadable).isPresent()) {
            disk.askIfDue(context.member().server());
        }
        AgentInfo.Abilities abilities = abilities();
        AgentInfo.Abilities sent = last == null ? null : last.value().abilities();
        if (sent != null
                && context.clock().since(sentAt).compareTo(isNews(sent, abilities) ? AT_SOONEST : AgentInfo.HEARTBEAT)
                        < 0) {
            return;
        }
        Optional<MemberStatus> status = fitness.status();
        AgentInfo info = new AgentInfo(
                context.member().host(),
                context.group(),
                status.map(MemberStatus::state).orElse("UNREACHABLE"),
                status.map(MemberStatus::lag).orElse(Duration.ZERO),
                version,
                abilities,
                status.map(MemberStatus::tags).orElse(null),
                status.map(now -> MemberSettings.dataMembers(now.settings())).orElse(null));

        last = agents.put(info.host(), info, last);
        sentAt = context.clock().uptime();
    }

    private static Optional<String> whyNoFiles(AgentInfo.Abilities abilities) {
        return Optional.ofNullable(abilities.files()).map(AgentInfo.FileAccess::whyNot);
    }

    /** The wording of a trouble may change every second, which is no news. */
    private static boolean isNews(AgentInfo.Abilities sent, AgentInfo.Abilities now) {
        return sent.whyIdle().isPresent() != now.whyIdle().isPresent()
                || !Objects.equals(sent.fault(), now.fault())
                || !Objects.equals(whyNoFiles(sent), whyNoFiles(now))
                || sent.warnings().size() != now.warnings().size()
                || Math.abs(freeBytes(sent) - freeBytes(now)) > NOTABLE_DISK_CHANGE * freeBytes(sent);
    }

    private static long freeBytes(AgentInfo.Abilities abilities) {
        return Optional.ofNullable(abilities.disk())
                .map(AgentInfo.Disk::freeBytes)
                .orElse(0L);
    }
}
