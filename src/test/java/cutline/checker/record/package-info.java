/** What clients, operators and the store saw during a run. Plain data, with no verdicts. */
@NullMarked
package cutline.checker.record;

import org.jspecify.annotations.NullMarked;
