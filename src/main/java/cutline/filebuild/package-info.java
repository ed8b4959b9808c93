/**
 * One member's build for a restore by files: from the store to finished table files, checked and synced, in a side
 * folder. It talks to no database. An agent starts a {@link cutline.filebuild.BuildProcess} with a {@link
 * cutline.filebuild.BuildRequest}, and gets {@link cutline.filebuild.BuiltFiles}. {@link cutline.filebuild.FileBuild}
 * does the work.
 *
 * <p>A {@link cutline.filebuild.BuildPlan} cuts that work into stretches. A {@link cutline.filebuild.StretchBuilder} turns
 * any of them into results that fit any member's files, and a {@link cutline.filebuild.Receiver} takes those in any order.
 * {@link cutline.filebuild.Sharing} has each built once in a group: a member builds its share, and pulls the rest.
 */
@NullMarked
package cutline.filebuild;

import org.jspecify.annotations.NullMarked;
