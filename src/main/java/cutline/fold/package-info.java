/** What the documents and the catalog were at one time. Pure: no sockets and no clock. */
@NullMarked
package cutline.fold;

import org.jspecify.annotations.NullMarked;
