package cutline.filebuild;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import cutline.base.Lossless;
import cutline.filebuild.BuiltCollection.BuiltIndex;
import cutline.filebuild.BuiltCollection.GivenUp;
import cutline.filebuild.TableBuild.DuplicateKey;
import cutline.index.BucketEra;
import cutline.index.IndexSpec;
import cutline.wiredtiger.TableSum;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.bson.BsonDocument;

/** One collection's files on this member, from its first stretch until they are described. */
final class CollectionBuild implements AutoCloseable {
    private static final String ID_INDEX = "_id_";

    private final BuildContext context;
    private final CollectionLayout layout;
    private final List<IndexSpec> specs;
    private final List<TableBuild> tables = new ArrayList<>();
    private final Marks marks;

    /** @param digest of what it holds */
    record Described(BuiltCollection collection, String digest) {}

    private CollectionBuild(BuildContext context, CollectionLayout layout) {
        this.context = context;
        this.layout = layout;
        this.specs = layout.specs();
        this.marks = new Marks(layout.request(), context.means().keyServer());
    }

    static CollectionBuild begin(BuildContext context, CollectionLayout layout) {
        CollectionBuild build = new CollectionBuild(context, layout);
        layout.tables().forEach(table -> build.tables.add(new TableBuild(context, table)));
        build.giveUpIfCrashed();
        return build;
    }

    static CollectionBuild resume(BuildContext context, CollectionLayout layout, SavedBuild.Collection saved) {
        CollectionBuild build = new CollectionBuild(context, layout);
        for (SavedBuild.Table table : saved.tables()) {
            build.tables.add(new TableBuild(context, layout.tables().get(build.tables.size()), table));
        }
        build.marks.add(saved.marks());
        build.giveUpIfCrashed();
        return build;
    }

    private void giveUpIfCrashed() {
        context.crashes().whyGivenUp(request().name()).ifPresent(this::giveUp);
    }

    CollectionLayout layout() {
        return layout;
    }

    CollectionRequest request() {
        return layout.request();
    }

    /** As its layout numbers them. */
    List<TableBuild> tables() {
        return tables;
    }

    Marks marks() {
        return marks;
    }

    /** Where a capped collection's documents wait to be put in order. */
    Optional<TableBuild> unordered() {
        return Optional.of(tables.getLast()).filter(last -> request().keepsInsertionOrder() && last.isOpen());
    }

    void giveUp(String reason) {
        tables.forEach(table -> table.giveUp(reason));
    }

    SavedBuild.Collection save() {
        return new SavedBuild.Collection(
                layout.source().number(),
                tables.stream().map(TableBuild::save).toList(),
                marks.save(),
                layout.source().orderedFrom());
    }

    /** Unless the collection is clustered, its records are finished before any table that is sorted. */
    void finish(TableBuild table, int threads, long memoryBytesEach) {
        try {
            table.finish(threads, memoryBytesEach);
        } catch (DuplicateKey duplicate) {
            int index = tables.indexOf(table) - 1;
            if (!request().givesUpOnDuplicates()) {
                throw index < 0
                        ? Duplicates.onTwoShards(request().name())
                        : Duplicates.inIndex(request().name(), specs.get(index));
            } else if (index < 0) {
                giveUp("two shards have one _id");
            } else {
                giveUpIndex(index, "two shards have one key");
            }
        } catch (RuntimeException e) {
            throw context.crashes().blame(request(), e);
        }
    }

    /** Once every document has been added. */
    void giveUpUnproven() {
        if (marks.has(BucketEra.HIDDEN) && !marks.has(BucketEra.NOTICED)) {
            giveUp("a document has a time before 1902 or after 2106");
        }
        for (int number : marks.witnesses().unproven()) {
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
        MultikeyWitnesses.Proof proof = marks.witnesses().prove(kept);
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
                        held.valueHash(),
                        layout.compressor(),
                        records.built(),
                        indexes,
                        givenUp,
                        proof.documents(),
                        proof.large(),
                        marks.hasMixedBuckets()),
                digest.hash().toString());
    }

    private TableBuild emptyRecords() {
        TableBuild empty = new TableBuild(context, layout.emptyRecords());
        empty.finish(1, 0);
        return empty;
    }

    private TableBuild records() {
        return tables.get(CollectionLayout.RECORDS);
    }

    private TableBuild index(int number) {
        return tables.get(CollectionLayout.ofIndex(number));
    }

    private void giveUpIndex(int number, String reason) {
        layout.lostWith(number).forEach(table -> tables.get(table).giveUp(reason));
    }
}
