/**
 * One member's build for a restore by files: from the store to finished table files, read back and synced, in a side
 * folder. It talks to no database. An agent starts a {@link cutline.filebuild.BuildProcess} with a {@link
 * cutline.filebuild.BuildRequest}, and gets {@link cutline.filebuild.BuiltFiles}. {@link cutline.filebuild.FileBuild}
 * does the work.
 */
@NullMarked
package cutline.filebuild;

import org.jspecify.annotations.NullMarked;
