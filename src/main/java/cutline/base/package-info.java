/**
 * Small values and services that every other part takes as given: time, encoding and the ways a command can end.
 * Start with {@link cutline.base.ClusterTime} and {@link cutline.base.Records}.
 */
@NullMarked
package cutline.base;

import org.jspecify.annotations.NullMarked;
