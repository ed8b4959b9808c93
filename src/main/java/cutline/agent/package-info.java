/**
 * The one long-running process: it stands beside a member, reads the control tables, and runs the jobs that it wins. Start at
 * {@link cutline.agent.AgentLoop}. {@link cutline.agent.Agent} finds the member's group and gives the loop its real surroundings.
 */
@NullMarked
package cutline.agent;

import org.jspecify.annotations.NullMarked;
