package cutline.restore.files;

import com.google.common.collect.Lists;
import cutline.base.Clock;
import cutline.bson.Fields;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.mongo.MemberSettings;
import cutline.mongo.Server;
import cutline.restore.files.StagedGroup.DataMember;
import cutline.restore.files.StagedGroup.Membership;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;

/** The members of a holder's own group, as its primary sees them. It waits out the elections that their restarts cause. */
final class GroupMembers {
    private static final Duration PROBE = Duration.ofSeconds(4);
    /** A heartbeat is slow anyway. */
    private static final Duration AGENTS_EVERY = Duration.ofSeconds(5);

    private final AgentContext context;
    private final HeldLease heldLease;
    private final Clock clock;
    private final Set<String> down = new HashSet<>();
    private List<String> hasAgent = List.of();
    private Duration agentsDue;

    GroupMembers(AgentContext context, HeldLease heldLease) {
        this.context = context;
        this.heldLease = heldLease;
        this.clock = context.clock();
        this.agentsDue = clock.uptime();
    }

    Membership read() {
        return heldLease.outlastingElection(this::readOnce);
    }

    /** From the configuration and the heartbeats as they are now. */
    GroupReadiness readiness() {
        return heldLease.outlastingElection(() -> {
            List<MemberSettings> settings = MemberSettings.of(context.place().primary(), PROBE);
            return new GroupReadiness(
                    MemberSettings.dataMembers(settings),
                    context.control().agents().named(Lists.transform(settings, MemberSettings::host)));
        });
    }

    private Membership readOnce() {
        Server primary = context.place().primary();
        BsonDocument status = primary.run(Server.ADMIN, Server.command("replSetGetStatus"), PROBE);
        Map<String, BsonDocument> states = new HashMap<>();
        for (BsonValue member : status.getArray("members")) {
            states.put(Fields.text(member.asDocument(), "name"), member.asDocument());
        }
        List<MemberSettings> settings = MemberSettings.of(primary, PROBE);
        if (clock.uptime().compareTo(agentsDue) >= 0) {
            hasAgent =
                    LiveAgents.among(context.control().agents().named(Lists.transform(settings, MemberSettings::host)))
                            .all()
                            .stream()
                            .map(AgentInfo::host)
                            .toList();
            agentsDue = clock.uptime().plus(AGENTS_EVERY);
        }
        List<DataMember> members = settings.stream()
                .filter(member -> !member.arbiter())
                .map(member -> describe(member, states.getOrDefault(member.host(), new BsonDocument()), status))
                .toList();
        return new Membership(members, status.getNumber("writeMajorityCount").intValue());
    }

    private DataMember describe(MemberSettings member, BsonDocument state, BsonDocument status) {
        return new DataMember(
                member.host(),
                member.votes(),
                member.electable(),
                member.delaySeconds() > 0,
                state.isString("stateStr") && Fields.text(state, "stateStr").equals("PRIMARY"),
                isUp(member.host(), state),
                hasAgent.contains(member.host()),
                downFor(state, status));
    }

    /** For 10 s after its start, a primary has no verdict on a silent member. That is no sign of its return. */
    private boolean isUp(String host, BsonDocument state) {
        double health = state.getNumber("health", new BsonInt32(0)).doubleValue();
        if (health > 0) {
            down.remove(host);
        } else if (health == 0) {
            down.add(host);
        }
        return !down.contains(host);
    }

    /** Both dates are of the primary's clock. One that has never heard from the member gives 1970. */
    private static Duration downFor(BsonDocument state, BsonDocument status) {
        long heard = state.getDateTime("lastHeartbeatRecv", new BsonDateTime(0)).getValue();
        return heard == 0 || Fields.flag(state, "health", false)
                ? Duration.ZERO
                : Duration.ofMillis(Math.max(0, status.getDateTime("date").getValue() - heard));
    }
}
