/**
 * Putting single documents back, with the cluster live.
 * Start with {@link cutline.restore.documents.DocumentsRoute}.
 */
@NullMarked
package cutline.restore.documents;

import org.jspecify.annotations.NullMarked;
