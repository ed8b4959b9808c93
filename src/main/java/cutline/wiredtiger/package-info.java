/**
 * WiredTiger's table files, written and read without a server. Start at {@link cutline.wiredtiger.TableFile}, which many
 * {@link cutline.wiredtiger.PartWriter}s fill at once, and {@link cutline.wiredtiger.TableReader}. Whatever is written
 * is checked before it counts, and its {@link cutline.wiredtiger.TableDisk} says how much is read back for that.
 * journal/table-files.md has the format.
 */
@NullMarked
package cutline.wiredtiger;

import org.jspecify.annotations.NullMarked;
