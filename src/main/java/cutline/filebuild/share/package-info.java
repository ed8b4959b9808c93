/**
 * How a member decides what to build and what to take from its peers. It knows stretches only by their numbers and weights, and
 * touches no network or file. Start at {@link cutline.filebuild.share.Outlook}. See journal/build-once.md.
 */
@NullMarked
package cutline.filebuild.share;

import org.jspecify.annotations.NullMarked;
