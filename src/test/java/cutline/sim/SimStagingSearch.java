package cutline.sim;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.restore.files.StagingSearch;
import cutline.sim.ReplicatedData.Kind;
import java.util.Optional;
import java.util.function.Consumer;

/** Searches a {@link FakeReplicaSet}'s oplog. Its staging collection has no definition that could change. */
final class SimStagingSearch implements StagingSearch {
    private final SimStagedGroup group;
    private ClusterTime searchedTo;

    SimStagingSearch(SimStagedGroup group, ClusterTime searchedTo) {
        this.group = group;
        this.searchedTo = searchedTo;
    }

    @Override
    public ClusterTime searchedTo() {
        return searchedTo;
    }

    @Override
    public ClusterTime awaitMajority() {
        return group.process.insist(() -> group.commit(primary -> primary.timeAt(primary.oplog.size())));
    }

    @Override
    public void search() {
        ClusterTime now = awaitMajority();
        Optional<String> found = group.process.insist(() -> group.onPrimary(this::find));
        if (found.isPresent()) {
            throw new Failure(found.get());
        }
        searchedTo = now;
    }

    /** What the searches throw comes out only when {@code work} has ended, where a real one would interrupt it. */
    @Override
    public void searchDuring(Runnable work, Consumer<ClusterTime> onSearched) {
        Beside beside = new Beside();
        group.world.scheduler.spawn(() -> beside.run(onSearched));
        try {
            work.run();
        } finally {
            beside.wanted = false;
        }
        while (beside.busy) {
            group.process.sleep(SEARCH_EVERY.dividedBy(10));
        }
        if (beside.thrown != null) {
            throw beside.thrown;
        }
    }

    @Override
    public void searchDocuments() {
        search();
    }

    @Override
    public void searchDocumentsDuring(Runnable work, Consumer<ClusterTime> onSearched) {
        searchDuring(work, onSearched);
    }

    @Override
    public void requireDefinitions() {}

    private Optional<String> find(FakeMongod primary) {
        if (!group.set.isSearchableFrom(searchedTo)) {
            return Optional.of("the oplog of " + group.set.group.name() + " has lost what was to be searched");
        }
        boolean written = primary.oplog.reversed().stream()
                .takeWhile(entry -> entry.time() > searchedTo.seconds())
                .anyMatch(entry ->
                        entry.kind() == Kind.STRAY_WRITE && entry.restore().equals(group.id));
        group.set.afterASearch.run();
        return Optional.of("a client wrote to staging").filter(_ -> written);
    }

    private final class Beside {
        boolean wanted = true;
        boolean busy;
        RuntimeException thrown;

        void run(Consumer<ClusterTime> onSearched) {
            for (group.process.sleep(SEARCH_EVERY); wanted && thrown == null; group.process.sleep(SEARCH_EVERY)) {
                busy = true;
                try {
                    search();
                    onSearched.accept(searchedTo);
                } catch (RuntimeException e) {
                    thrown = e;
                }
                busy = false;
            }
        }
    }
}
