/**
 * What a member's machine can do, and the least time in which it could do some work. The probes measure a {@link
 * cutline.hardware.Hardware}, and {@link cutline.hardware.Limit} sets that against a {@link cutline.hardware.Demand}.
 * Nothing here decides when to measure.
 */
@NullMarked
package cutline.hardware;

import org.jspecify.annotations.NullMarked;
