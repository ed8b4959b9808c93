/**
 * Restores by writing the staging collections' files, which each member takes at one restart. {@link
 * cutline.restore.files.FilesRows} lists what a group's holder and its members tell each other, in order.
 * Start at {@link cutline.restore.files.FilesRoute}; docs/glossary.md has tripwire, ballast, arm and witness.
 */
@NullMarked
package cutline.restore.files;

import org.jspecify.annotations.NullMarked;
