package cutline.filebuild.share;

import java.util.BitSet;

/**
 * All that a member tells its peers, several times a second. It is only a hint: a wrong one costs time, and nothing else.
 *
 * @param build members share only if it is equal. It is empty until the member has its plan
 * @param needs the stretches that it lacks, like the other sets as the bytes of a {@link BitSet}
 * @param offered those that it can send whole
 * @param open those that it is building, and sends as they grow
 * @param queued those that it means to build next, in the plan's order
 * @param openWeight what is left to do of the open ones
 * @param owedWeight of the repeats that it must still make, which nobody can take from it
 * @param rate the weight that it builds in a second
 * @param declines whether it would rather not be asked for any stretch; see {@link LinkTrial}
 * @param checked the stretches whose repeats have agreed, or none while it has another to make
 * @param isDone whether its files are finished, so that it can find no more reason for doubt
 * @param hasDoubt whether it has reason to doubt a shared stretch, so that every member must build alone
 */
public record Bulletin(
        String build,
        byte[] needs,
        byte[] offered,
        byte[] open,
        byte[] queued,
        long openWeight,
        long owedWeight,
        double rate,
        boolean declines,
        byte[] checked,
        boolean isDone,
        boolean hasDoubt) {
    /** Whether it holds all of a batch, and has repeated part of that. Another batch may have had another builder. */
    public boolean hasChecked(BitSet batch) {
        return !hasDoubt
                && BitSet.valueOf(checked).intersects(batch)
                && !BitSet.valueOf(needs).intersects(batch);
    }
}
