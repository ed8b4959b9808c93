/**
 * What each member's agent does in a restore by files, with no lease: build, stop its member, swap, start, verify and clean
 * up. Start at {@link cutline.restore.files.member.MemberLoop}. The steps reach the world only through {@link
 * cutline.restore.files.member.MemberServer}, {@link cutline.restore.files.member.MemberDisk} and the control rows, so the
 * simulation runs them as they are.
 */
@NullMarked
package cutline.restore.files.member;

import org.jspecify.annotations.NullMarked;
