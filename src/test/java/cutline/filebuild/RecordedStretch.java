package cutline.filebuild;

import cutline.base.Records;
import cutline.filebuild.sort.SortedRun;
import cutline.wiredtiger.Batch;
import cutline.wiredtiger.SentBatches;
import cutline.wiredtiger.TableDisk;
import cutline.wiredtiger.TableFile;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** One builder's result for a stretch, as nothing but bytes. It stands in for the way from one member to another. */
record RecordedStretch(PlannedStretch stretch, List<Part> parts, byte[] result) {
    record Part(int collection, int table, boolean isBatch, byte[] bytes) {
        void addTo(Destination.Delivery delivery, TableDisk disk) {
            if (isBatch) {
                delivery.of(collection).add(table, SentBatches.receive(bytes, disk));
            } else {
                delivery.of(collection).add(table, Records.fromBytes(bytes, SortedRun.class));
            }
        }
    }

    /** Wants every stretch, and adds each result to {@code results}. Its batches pass through {@code scratch}. */
    static Destination recordingInto(List<RecordedStretch> results, TableFile scratch) {
        return new Destination() {
            @Override
            public boolean wants(PlannedStretch stretch) {
                return true;
            }

            @Override
            public Delivery begin(PlannedStretch stretch) {
                return new Recording(stretch, results, scratch);
            }
        };
    }

    boolean end(Destination.Delivery delivery) {
        return delivery.end(Records.fromBytes(result, StretchResult.class));
    }

    private static final class Recording implements Destination.Delivery {
        private final PlannedStretch stretch;
        private final List<RecordedStretch> results;
        private final TableFile scratch;
        private final Queue<Part> parts = new ConcurrentLinkedQueue<>();

        Recording(PlannedStretch stretch, List<RecordedStretch> results, TableFile scratch) {
            this.scratch = scratch;
            this.stretch = stretch;
            this.results = results;
        }

        @Override
        public Destination.Tables of(int collection) {
            return new Destination.Tables() {
                @Override
                public void add(int table, Batch batch) {
                    parts.add(new Part(collection, table, true, SentBatches.through(scratch, batch)));
                }

                @Override
                public void add(int table, SortedRun run) {
                    parts.add(new Part(collection, table, false, Records.toBytes(run)));
                }

                @Override
                public Optional<String> whyGivenUp(int table) {
                    return Optional.empty();
                }
            };
        }

        @Override
        public boolean end(StretchResult result) {
            return results.add(new RecordedStretch(stretch, List.copyOf(parts), Records.toBytes(result)));
        }
    }
}
