/** What the operator is shown: the cluster's status, the doctor's checks, metrics and the status page. It only reads. */
@NullMarked
package cutline.monitor;

import org.jspecify.annotations.NullMarked;
