/** What a restore does to a real MongoDB cluster, whichever route it takes. */
@NullMarked
package cutline.restore.target;

import org.jspecify.annotations.NullMarked;
