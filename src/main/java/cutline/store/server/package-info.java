/** An S3 server that keeps objects as files in a local folder. */
@NullMarked
package cutline.store.server;

import org.jspecify.annotations.NullMarked;
