package cutline.filebuild.sort;

import cutline.filebuild.sort.ChunkMarks.Mark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;

/** Cuts some runs into key ranges of about equal size, which can be merged side by side. */
final class MergeRanges {
    private static final int SAMPLES_A_RANGE = 32;
    /** Four such buffers fit in a region of the heap. */
    private static final int LARGEST_READ = 255 << 10;

    private final SpillFile file;
    private final List<SpilledRun> runs;
    /** Where each range starts. The first is empty. */
    private final List<byte[]> cuts;
    /** For each run and range, the chunks that may hold its entries. */
    private final long[][] starts;

    private final long[][] ends;

    MergeRanges(SpillFile file, List<SpilledRun> runs, int ranges) {
        this.file = file;
        this.runs = runs;
        this.cuts = cuts(ranges);
        this.starts = new long[runs.size()][cuts.size()];
        this.ends = new long[runs.size()][cuts.size()];
        for (int run = 0; run < runs.size(); run++) {
            locate(run);
        }
    }

    int count() {
        return cuts.size();
    }

    SortedEntries open(int range, long memoryBytes) {
        int readBytes = (int) Math.min(memoryBytes / runs.size(), LARGEST_READ);
        List<SpillReader> readers = new ArrayList<>();
        for (int run = 0; run < runs.size(); run++) {
            int bufferBytes = Math.max(readBytes, runs.get(run).largestChunk());
            readers.add(new SpillReader(file, starts[run][range], ends[run][range], bufferBytes));
        }
        return new SortedEntries(readers, cuts.get(range), range + 1 < count() ? cuts.get(range + 1) : null);
    }

    private List<byte[]> cuts(int ranges) {
        TreeSet<byte[]> chosen = new TreeSet<>(Arrays::compareUnsigned);
        chosen.add(new byte[0]);
        if (ranges > 1) {
            List<byte[]> sample = sample(ranges * SAMPLES_A_RANGE);
            for (int range = 1; range < ranges; range++) {
                chosen.add(sample.get(range * sample.size() / ranges));
            }
        }
        return List.copyOf(chosen);
    }

    /** Marks are chosen by the golden ratio, since a fixed step could meet every run at the same rank. */
    private List<byte[]> sample(int size) {
        long chunks = runs.stream().mapToLong(run -> run.end() - run.start()).sum() / SpillWriter.CHUNK_BYTES + 1;
        double share = (double) size / chunks;
        double goldenRatio = (1 + Math.sqrt(5)) / 2;
        List<byte[]> sample = new ArrayList<>();
        long seen = 0;
        for (SpilledRun run : runs) {
            for (Mark mark : ChunkMarks.read(file, run)) {
                if (seen++ * goldenRatio % 1 < share) {
                    sample.add(mark.key());
                }
            }
        }
        sample.sort(Arrays::compareUnsigned);
        return sample;
    }

    private void locate(int number) {
        SpilledRun run = runs.get(number);
        List<Mark> marks = count() == 1 ? List.of() : ChunkMarks.read(file, run);
        starts[number][0] = run.start();
        int next = 0;
        for (int range = 1; range < count(); range++) {
            while (next < marks.size() && Arrays.compareUnsigned(marks.get(next).key(), cuts.get(range)) < 0) {
                next++;
            }
            // The last chunk that starts before the cut may hold entries of both ranges.
            starts[number][range] = marks.get(Math.max(0, next - 1)).offset();
            ends[number][range - 1] = next < marks.size() ? marks.get(next).offset() : run.end();
        }
        ends[number][count() - 1] = run.end();
    }
}
