package cutline.filebuild;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import cutline.base.Lossless;
import cutline.filebuild.BuiltCollection.BuiltIndex;
import cutline.filebuild.BuiltCollection.GivenUp;
import cutline.filebuild.TableBuild.DuplicateKey;
import cutline.filebuild.TableBuild.Shape;
import cutline.index.BucketEra;
import cutline.index.IndexSpec;
import cutline.index.RecordKey;
import cutline.wiredtiger.Compressor;
import cutline.wiredtiger.TableFormat;
import cutline.wiredtiger.TableSum;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.bson.BsonDocument;

/** One collection that is being built: what its threads share. Each of them adds to it through a {@link DocumentFeed}. */
final class CollectionBuild implements AutoCloseable {
    private static final String ID_INDEX = "_id_";

    private final BuildContext context;
    private final SourceCollection source;
    private final List<IndexSpec> specs;
    /** The records, then each index, and last any that is {@link #unordered}. */
    private final List<TableBuild> tables = new ArrayList<>();

    private final AtomicLong nextRecordId = new AtomicLong(1);
    private final MultikeyWitnesses witnesses;
    private final Set<BucketEra> eras = ConcurrentHashMap.newKeySet();
    private volatile boolean hasMixedBuckets;

    /** @param digest of what it holds */
    record Described(BuiltCollection collection, String digest) {}

    private CollectionBuild(BuildContext context, SourceCollection source) {
        this.context = context;
        this.source = source;
        this.specs = source.request().indexes().stream().map(IndexSpec::of).toList();
        this.witnesses = new MultikeyWitnesses(
                source.request().indexes(), context.means().keyServer());
    }

    /** @param inIdOrder false if its pieces may overlap, as those of two shards do */
    static CollectionBuild begin(BuildContext context, SourceCollection source, boolean inIdOrder) {
        CollectionBuild build = new CollectionBuild(context, source);
        String name = "collection-" + source.number();
        build.tables.add(new TableBuild(
                context, name + ".wt", build.shape(0), (inIdOrder && !source.sortsRecords()) || !build.isClustered()));
        for (int index = 0; index < build.specs.size(); index++) {
            // The store's order knows no collation.
            boolean inOrder = inIdOrder
                    && !source.sortsRecords()
                    && build.specs.get(index).isId()
                    && !build.specs.get(index).isCollated();
            build.tables.add(
                    new TableBuild(context, name + "-index-" + index + ".wt", build.shape(index + 1), inOrder));
        }
        if (source.request().keepsInsertionOrder()) {
            build.tables.add(new TableBuild(context, name + "-unordered.wt", build.shape(0), false));
        }
        build.giveUpIfCrashed();
        return build;
    }

    static CollectionBuild resume(BuildContext context, SourceCollection source, SavedBuild.Collection saved) {
        CollectionBuild build = new CollectionBuild(context, source);
        for (SavedBuild.Table table : saved.tables()) {
            build.tables.add(new TableBuild(context, build.shape(build.tables.size()), table));
        }
        build.nextRecordId.set(saved.nextRecordId());
        build.hasMixedBuckets = Boolean.TRUE.equals(saved.hasMixedBuckets());
        build.eras.addAll(Objects.requireNonNullElse(saved.eras(), List.of()));
        saved.witnesses().forEach(witness -> build.witnesses.add(witness.getData()));
        build.witnesses.addArraysInLarge(Objects.requireNonNullElse(saved.arraysInLarge(), List.of()));
        build.witnesses.addLarge(Objects.requireNonNullElse(saved.largeWitnesses(), List.of()));
        build.giveUpIfCrashed();
        return build;
    }

    private void giveUpIfCrashed() {
        context.crashes().whyGivenUp(request().name()).ifPresent(this::giveUp);
    }

    CollectionRequest request() {
        return source.request();
    }

    boolean isClustered() {
        return request().isClustered();
    }

    List<TableBuild> tables() {
        return tables;
    }

    TableBuild records() {
        return tables.getFirst();
    }

    TableBuild index(int number) {
        return tables.get(number + 1);
    }

    MultikeyWitnesses witnesses() {
        return witnesses;
    }

    void noteMixedBucket() {
        hasMixedBuckets = true;
    }

    AtomicLong nextRecordId() {
        return nextRecordId;
    }

    /** Where a capped collection's documents wait to be put in order. */
    Optional<TableBuild> unordered() {
        return Optional.of(tables.getLast()).filter(last -> request().keepsInsertionOrder() && last.isOpen());
    }

    RecordKey newRecordKey() {
        return hasCollatedKeys()
                ? RecordKey.asking(request().options(), context.means().keyServer())
                : new RecordKey(request().options());
    }

    boolean hasCollatedKeys() {
        return source.hasCollatedKeys();
    }

    void note(BucketEra era) {
        eras.add(era);
    }

    /** Without its index on {@code _id} a collection is of no use, so that gives up every table. */
    void giveUpIndex(int number, String reason) {
        if (specs.get(number).isId()) {
            giveUp(reason);
        } else {
            index(number).giveUp(reason);
        }
    }

    void giveUp(String reason) {
        tables.forEach(table -> table.giveUp(reason));
    }

    SavedBuild.Collection save() {
        return new SavedBuild.Collection(
                source.number(),
                nextRecordId.get(),
                witnesses.fewest(),
                witnesses.arraysInLarge(),
                tables.stream().map(TableBuild::save).toList(),
                witnesses.large(),
                hasMixedBuckets,
                List.copyOf(eras));
    }

    /** Unless the collection is clustered, its records are finished before any table that is sorted. */
    void finish(TableBuild table, int threads, long memoryBytesEach) {
        try {
            table.finish(threads, memoryBytesEach);
        } catch (DuplicateKey duplicate) {
            int index = tables.indexOf(table) - 1;
            throw index < 0
                    ? Duplicates.onTwoShards(request().name())
                    : Duplicates.inIndex(request().name(), specs.get(index));
        } catch (RuntimeException e) {
            throw context.crashes().blame(this, e);
        }
    }

    /** Once every document has been added. */
    void giveUpUnproven() {
        if (eras.contains(BucketEra.HIDDEN) && !eras.contains(BucketEra.NOTICED)) {
            giveUp("a document has a time before 1902 or after 2106");
        }
        for (int number : witnesses.unproven()) {
            if (index(number).givenUp().isEmpty()) {
                giveUpIndex(number, "an array that only buckets of mixed types or far times have");
            }
        }
    }

    /** No table is open any more. */
    Described describe() {
        Optional<String> reason = records().givenUp();
        if (reason.isPresent()) {
            return describe(emptyRecords(), List.of(), List.of(new GivenUp(ID_INDEX, reason.get())));
        }
        List<GivenUp> givenUp = IntStream.range(0, specs.size())
                .boxed()
                .flatMap(i ->
                        index(i).givenUp().map(why -> new GivenUp(specs.get(i).name(), why)).stream())
                .toList();
        List<Integer> kept = IntStream.range(0, specs.size())
                .filter(i -> index(i).givenUp().isEmpty())
                .boxed()
                .toList();
        return describe(records(), kept, givenUp);
    }

    @Override
    public void close() {
        tables.forEach(TableBuild::close);
    }

    private Described describe(TableBuild records, List<Integer> kept, List<GivenUp> givenUp) {
        TableSum held = records.contents();
        Hasher digest = Hashing.sha256().newHasher().putUnencodedChars(request().name());
        digest.putLong(held.entries()).putLong(held.valueBytes()).putLong(held.valueHash());
        MultikeyWitnesses.Proof proof = witnesses.prove(kept);
        List<BuiltIndex> indexes = new ArrayList<>();
        for (int number : kept) {
            BsonDocument spec = request().indexes().get(number);
            Multikey multikey = proof.indexes().get(indexes.size());
            TableSum entries = index(number).contents();
            indexes.add(new BuiltIndex(
                    specs.get(number).name(), spec, index(number).built(), multikey.isSet(), multikey.paths()));
            digest.putBytes(Lossless.encode(spec)).putLong(entries.entries()).putLong(entries.entryHash());
            digest.putBoolean(multikey.isSet()).putBytes(Lossless.encode(multikey.paths()));
        }
        return new Described(
                new BuiltCollection(
                        request().name(),
                        held.entries(),
                        held.valueBytes(),
                        compressor(),
                        records.built(),
                        indexes,
                        givenUp,
                        proof.documents(),
                        proof.large(),
                        hasMixedBuckets),
                digest.hash().toString());
    }

    private TableBuild emptyRecords() {
        TableBuild empty = new TableBuild(context, "collection-" + source.number() + "-empty.wt", shape(0), true);
        empty.finish(1, 0);
        return empty;
    }

    private String compressor() {
        return Objects.requireNonNullElse(
                request().compressor(), context.means().compressor());
    }

    private Shape shape(int table) {
        if (table == 0 || table > specs.size()) {
            return new Shape(TableFormat.records(Compressor.named(compressor())), true, true, false);
        }
        IndexSpec spec = specs.get(table - 1);
        return new Shape(TableFormat.INDEX, false, spec.isUnique() || spec.isId(), spec.isWildcard());
    }
}
