/** Real MongoDB clusters, stores and agents on one machine, each its own process. */
@NullMarked
package cutline.lab.sandbox;

import org.jspecify.annotations.NullMarked;
