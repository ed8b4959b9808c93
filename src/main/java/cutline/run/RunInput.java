package cutline.run;

import cutline.run.Version.Kind;
import java.util.List;

/** What one piece wants of one run. It takes no buffer until the merge reaches its first block. */
final class RunInput implements MergeInput {
    private static final BlockReader NO_BLOCK = new BlockReader("", VersionView.NOTHING, 0);

    private final VersionView view = new VersionView();
    private final List<PlannedBlock> blocks;
    private final List<KeyRange> wanted;
    private int nextBlock;
    private int range;
    private byte[] buffer = VersionView.NOTHING;
    private BlockReader reader = NO_BLOCK;
    private boolean wantsWholeBlock;

    /** It holds the requests of {@code blocks} until it has read them, or is closed. */
    RunInput(RunRef run, List<PlannedBlock> blocks, List<KeyRange> wanted) {
        this.blocks = blocks;
        this.wanted = wanted;
        blocks.forEach(block -> block.request().retain());
        view.show(new Version(
                blocks.getFirst().lowest(), run.oldest(), Long.MIN_VALUE, Kind.DELETE, VersionView.NOTHING));
    }

    @Override
    public VersionView view() {
        return view;
    }

    @Override
    public boolean advance(BlockBuffers buffers) {
        while (range < wanted.size() && (reader.hasNext() || readBlock(buffers))) {
            reader.next(view);
            if (wantsWholeBlock || isWanted()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void close() {
        forgetBlock();
        buffer = VersionView.NOTHING;
        view.key = VersionView.NOTHING;
        while (nextBlock < blocks.size()) {
            blocks.get(nextBlock++).request().release();
        }
    }

    private boolean readBlock(BlockBuffers buffers) {
        if (nextBlock == blocks.size()) {
            return false;
        }
        PlannedBlock planned = blocks.get(nextBlock);
        forgetBlock();
        buffer = buffers.exchange(buffer, planned.block().rawBytes());
        reader = planned.read(buffer);
        nextBlock++;
        planned.request().release();
        range = Math.max(range, Selection.firstReaching(wanted, planned.lowest()));
        wantsWholeBlock = range < wanted.size()
                && wanted.get(range).contains(planned.lowest())
                && wanted.get(range).contains(planned.highest());
        return reader.hasNext() || readBlock(buffers);
    }

    private void forgetBlock() {
        reader = NO_BLOCK;
        view.body = VersionView.NOTHING;
    }

    private boolean isWanted() {
        for (; range < wanted.size(); range++) {
            KeyRange next = wanted.get(range);
            if (view.compareKeyTo(next.from()) < 0) {
                if (next.from().compareTo(blocks.get(nextBlock - 1).highest()) > 0) {
                    forgetBlock();
                }
                return false;
            }
            Key end = next.to();
            if (end == null || view.compareKeyTo(end) < 0) {
                return true;
            }
        }
        return false;
    }
}
