/**
 * Sorted runs: the stored form of images and logs alike. {@link RunWriter} makes one. {@link RunReader} reads many as one
 * stream: a {@link Front} moves through their keys and cuts pieces, {@link ReadAhead} fetches what those need, and
 * {@link MergedVersions} merges a piece's blocks. Runs that overlap too much for that go through local files first.
 */
@NullMarked
package cutline.run;

import org.jspecify.annotations.NullMarked;
