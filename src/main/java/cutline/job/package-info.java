/** Running one leased job: the hold on its lease, what it is given, and the threads that keep it alive. */
@NullMarked
package cutline.job;

import org.jspecify.annotations.NullMarked;
