/** The object store: immutable objects, created only if absent. */
@NullMarked
package cutline.store;

import org.jspecify.annotations.NullMarked;
