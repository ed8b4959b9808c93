/** The load route: every collection goes through {@link cutline.restore.staging}, filled by inserts. */
@NullMarked
package cutline.restore.load;

import org.jspecify.annotations.NullMarked;
