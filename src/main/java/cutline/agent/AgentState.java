package cutline.agent;

import cutline.control.AgentInfo;
import cutline.control.ControlSnapshot;
import cutline.control.Lease;
import cutline.job.AgentContext;
import cutline.mongo.MemberStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an agent knows of itself. Taking it asks no server.
 *
 * @param member null if the member does not answer
 * @param inContact whether its last read of the control tables succeeded
 * @param held the leases that it holds, as it last wrote them
 */
public record AgentState(
        AgentContext context,
        @Nullable MemberStatus member,
        AgentInfo.Abilities abilities,
        boolean inContact,
        ControlSnapshot controlSnapshot,
        List<Lease> held) {}
