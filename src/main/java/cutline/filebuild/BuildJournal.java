package cutline.filebuild;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import cutline.filebuild.CollectionBuild.Described;
import cutline.filebuild.SavedBuild.Finished;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Keeps a build's saved progress and its folder in step: a file is deleted only once no saved record needs it. */
final class BuildJournal {
    private static final Set<String> RECORDS = Set.of(SavedBuild.FILE, BuildFolder.RESULT);

    private final BuildFolder folder;
    private final Map<String, Described> finished = new HashMap<>();
    private final Set<String> lasting = new HashSet<>(RECORDS);
    private final UnaryOperator<Set<String>> filesToKeep;
    private SavedBuild saved;

    private BuildJournal(BuildFolder folder, SavedBuild saved, UnaryOperator<Set<String>> filesToKeep) {
        this.filesToKeep = filesToKeep;
        this.folder = folder;
        this.saved = saved;
    }

    /**
     * Empties the folder unless it holds sound progress for {@code request}.
     *
     * @param filesToKeep may add to those that a save needs
     */
    static BuildJournal open(BuildFolder folder, String request, UnaryOperator<Set<String>> filesToKeep) {
        Optional<BuildJournal> found = folder.read(SavedBuild.FILE, SavedBuild.class)
                .filter(saved -> saved.request().equals(request))
                .map(saved -> new BuildJournal(folder, saved, filesToKeep))
                .filter(BuildJournal::load);
        if (found.isEmpty()) {
            folder.keepOnly(Set.of());
        }
        BuildJournal journal =
                found.orElseGet(() -> new BuildJournal(folder, new SavedBuild(request, null, 0, null), filesToKeep));
        folder.keepOnly(journal.needed());
        return journal;
    }

    /** The plan that its progress goes by. Progress that has none, as an older release's, is given up. */
    BuildPlan planOr(Supplier<BuildPlan> fresh) {
        BuildPlan plan = saved.plan();
        if (plan == null) {
            plan = fresh.get();
            finished.clear();
            lasting.retainAll(RECORDS);
            saved = new SavedBuild(saved.request(), plan, 0, null);
            folder.keepOnly(Set.of());
        }
        return plan;
    }

    boolean hasProgress() {
        return saved.finishedBatches() > 0 || saved.underWay() != null;
    }

    boolean hasFinished(String collection) {
        return finished.containsKey(collection);
    }

    Optional<SavedBuild.Batch> currentBatch() {
        return Optional.ofNullable(saved.underWay());
    }

    void save(SavedBuild.Batch batch) {
        save(new SavedBuild(saved.request(), saved.plan(), saved.finishedBatches(), batch));
    }

    void dropCurrentBatch() {
        save(new SavedBuild(saved.request(), saved.plan(), saved.finishedBatches(), null));
    }

    void finishBatch(List<Described> collections) {
        Finished batch = new Finished(
                collections.stream().map(Described::collection).toList(),
                collections.stream().map(Described::digest).toList());
        folder.save(Finished.file(saved.finishedBatches()), batch);
        remember(saved.finishedBatches(), batch);
        save(new SavedBuild(saved.request(), saved.plan(), saved.finishedBatches() + 1, null));
    }

    BuiltFiles finish(List<String> names) {
        List<Described> all =
                names.stream().map(name -> requireNonNull(finished.get(name))).toList();
        Hasher digest = Hashing.sha256().newHasher();
        all.forEach(each -> digest.putUnencodedChars(each.digest()));
        BuiltFiles files = new BuiltFiles(
                digest.hash().toString(),
                all.stream().map(Described::collection).toList());
        folder.save(BuildFolder.RESULT, files);
        return files;
    }

    private void save(SavedBuild next) {
        folder.save(SavedBuild.FILE, next);
        saved = next;
        folder.keepOnly(filesToKeep.apply(needed()));
    }

    /** Files that a member has adopted are gone from here, and must be built again if it is synced afresh. */
    private boolean load() {
        for (int number = 0; number < saved.finishedBatches(); number++) {
            Optional<Finished> batch = folder.read(Finished.file(number), Finished.class);
            if (batch.isEmpty()) {
                return false;
            }
            remember(number, batch.get());
        }
        return needed().stream().allMatch(name -> name.equals(BuildFolder.RESULT) || folder.has(name));
    }

    private void remember(int number, Finished batch) {
        lasting.add(Finished.file(number));
        for (int i = 0; i < batch.collections().size(); i++) {
            BuiltCollection collection = batch.collections().get(i);
            finished.put(
                    collection.name(), new Described(collection, batch.digests().get(i)));
            lasting.add(collection.records().file());
            collection.indexes().forEach(index -> lasting.add(index.table().file()));
        }
    }

    private Set<String> needed() {
        Set<String> names = new HashSet<>(lasting);
        currentBatch().stream()
                .flatMap(batch -> batch.begun().stream())
                .flatMap(collection -> collection.tables().stream())
                .filter(table -> table.givenUp() == null)
                .flatMap(table -> table.sort() == null
                        ? Stream.of(table.file())
                        : Stream.of(table.file(), TableBuild.spillFile(table.file())))
                .forEach(names::add);
        return names;
    }
}
