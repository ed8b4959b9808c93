/**
 * A stopped member's data folder: its lock, what its files say, and the two atomic changes that we make to it, which are
 * swapping in prepared tables and setting its own files aside. Start at {@link cutline.wiredtiger.swap.MemberFolder}.
 * Whether a change is allowed is the caller's decision; here only formats are checked.
 */
@NullMarked
package cutline.wiredtiger.swap;

import org.jspecify.annotations.NullMarked;
