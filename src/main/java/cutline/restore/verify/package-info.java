/** Compares a cluster with the backup that it was restored from, apart from the restore's own proofs. */
@NullMarked
package cutline.restore.verify;

import org.jspecify.annotations.NullMarked;
