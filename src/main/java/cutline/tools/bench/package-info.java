/** Times Cutline and its peers on fresh seeded clusters, and has the judge check every restore. */
@NullMarked
package cutline.tools.bench;

import org.jspecify.annotations.NullMarked;
