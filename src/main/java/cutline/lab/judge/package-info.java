/**
 * The independent comparison. It knows MongoDB only as a client does, and uses nothing from the rest of Cutline.
 * Start with {@link cutline.lab.judge.Judge}, which reads a {@link cutline.lab.judge.Snapshot}.
 */
@NullMarked
package cutline.lab.judge;

import org.jspecify.annotations.NullMarked;
