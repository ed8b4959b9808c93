/**
 * Measures where an operation's time goes on one host. Code says through {@link cutline.work.Work} which step it is at and
 * what it awaits, and a {@link cutline.work.Meter} sets that beside the kernel's counters. Nothing here decides anything.
 */
@NullMarked
package cutline.work;

import org.jspecify.annotations.NullMarked;
