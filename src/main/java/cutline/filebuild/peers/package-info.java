/**
 * Lets a group's builds share one download. They all read the same ranges of the store, so each range has one owner, which
 * fetches it once and hands it to the others. Start at {@link cutline.filebuild.peers.SharedDownload}. No build depends on
 * another: what a peer does not deliver comes from the store, and every block is still checked by its reader.
 */
@NullMarked
package cutline.filebuild.peers;

import org.jspecify.annotations.NullMarked;
