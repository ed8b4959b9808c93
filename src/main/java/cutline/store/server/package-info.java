/**
 * An S3 server that keeps objects as files in a local folder.
 * Start with {@link cutline.store.server.DirectoryServer}; {@link cutline.store.server.DataFolder} holds the files.
 */
@NullMarked
package cutline.store.server;

import org.jspecify.annotations.NullMarked;
