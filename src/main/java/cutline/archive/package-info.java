/** What a store holds for one cluster, and which times can be restored from it. */
@NullMarked
package cutline.archive;

import org.jspecify.annotations.NullMarked;
