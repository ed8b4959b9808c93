/**
 * What the operator is shown: the cluster's status, the doctor's checks, metrics and the status page. It only reads.
 * Start with {@link cutline.monitor.StatusReader} and {@link cutline.monitor.Doctor}.
 */
@NullMarked
package cutline.monitor;

import org.jspecify.annotations.NullMarked;
