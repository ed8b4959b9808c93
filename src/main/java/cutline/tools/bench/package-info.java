/**
 * Times Cutline and its peers on fresh seeded clusters, and has the judge check every restore.
 * Start with {@link cutline.tools.bench.Trial}.
 */
@NullMarked
package cutline.tools.bench;

import org.jspecify.annotations.NullMarked;
