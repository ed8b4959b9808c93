/**
 * Has the server refuse a change that comes from a replaced holder. Start with {@link cutline.restore.fence.CommandFence}
 * for commands and {@link cutline.restore.fence.TransactionFence} for documents; {@link cutline.restore.fence.Hosts} holds the
 * connections. The rest clears the way for locks that a fenced change or the write block needs.
 */
@NullMarked
package cutline.restore.fence;

import org.jspecify.annotations.NullMarked;
