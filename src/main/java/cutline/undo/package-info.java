/**
 * Takes back a span's damage to one collection, and keeps every later write, while clients go on writing. A command
 * starts at {@link cutline.undo.Undos}, and an agent at {@link cutline.undo.UndoJob}. {@code merge} has the rules, and
 * {@code write} the transactions.
 */
@NullMarked
package cutline.undo;

import org.jspecify.annotations.NullMarked;
