/**
 * WiredTiger's table files, written and read without a server. Start at {@link cutline.wiredtiger.TableFile}, which many
 * {@link cutline.wiredtiger.PartWriter}s fill at once, and {@link cutline.wiredtiger.TableReader}. Whatever is written
 * is read back from the disk and checked before it counts. journal/table-files.md has the format.
 */
@NullMarked
package cutline.wiredtiger;

import org.jspecify.annotations.NullMarked;
