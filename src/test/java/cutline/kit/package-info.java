/** What the integration tests share. */
@NullMarked
package cutline.kit;

import org.jspecify.annotations.NullMarked;
