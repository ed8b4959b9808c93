/**
 * Builds collections anew under staging names, and verifies them there. Start with {@link cutline.restore.staging.Staging}:
 * {@link cutline.restore.staging.Stager} creates them empty, and {@link cutline.restore.staging.Filler} inserts the documents.
 */
@NullMarked
package cutline.restore.staging;

import org.jspecify.annotations.NullMarked;
