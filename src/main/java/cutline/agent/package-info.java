/** The one long-running process: it stands beside a member, reads the control tables, and runs the jobs that it wins. */
@NullMarked
package cutline.agent;

import org.jspecify.annotations.NullMarked;
