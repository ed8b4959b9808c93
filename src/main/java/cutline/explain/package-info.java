/**
 * The record of each host's work on a backup or restore, and what follows from it. An agent's {@link
 * cutline.explain.WorkRecorder} writes a {@link cutline.explain.HostWork}, and an {@link cutline.explain.Explanation} reads
 * them all. No operation depends on either.
 */
@NullMarked
package cutline.explain;

import org.jspecify.annotations.NullMarked;
