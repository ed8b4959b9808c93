/**
 * Running one leased job. Start with {@link cutline.job.Job}: each {@link cutline.job.JobAttempt} at it has a
 * {@link cutline.job.HeldLease}, which is renewed for as long as the job makes progress.
 */
@NullMarked
package cutline.job;

import org.jspecify.annotations.NullMarked;
