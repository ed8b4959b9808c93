package cutline.tools.bench;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.CountOptions;
import com.mongodb.client.model.Filters;
import cutline.base.Budget;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.bson.Fingerprint;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.lab.generated.Expected;
import cutline.lab.generated.ExtraIndex;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.sandbox.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** Checks one member's copy of a generated store's collection, through its server. */
public final class RestoredMember {
    private final String member;
    private final MongoClient client;
    private final MongoCollection<RawBsonDocument> collection;

    RestoredMember(Node member) {
        this(member.toString(), member.client());
    }

    public RestoredMember(String member, MongoClient client) {
        this.member = member;
        this.client = client;
        this.collection = client.getDatabase(GeneratedStore.COLLECTION.db())
                .getCollection(GeneratedStore.COLLECTION.name(), RawBsonDocument.class);
    }

    /** Reads every document by the index on {@code _id}, counts the entries of every plain index, and queries the others. */
    public void require(Expected expected, List<BsonDocument> plainIndexes, List<ExtraIndex> extraIndexes) {
        List<Runnable> checks = new ArrayList<>(List.of(() -> requireDocuments(expected)));
        for (BsonDocument index : plainIndexes) {
            checks.add(() -> requireEntries(
                    CatalogEntry.indexName(index), expected.documents().documents()));
        }
        extraIndexes.forEach(index -> checks.add(() -> requireSameAsScan(index)));
        Parallel.forEach(checks.size(), checks, Runnable::run);
    }

    /** The server makes every key again and compares it with each index, on one core. Returns how many entries each has. */
    String requireValid() {
        BsonDocument reply = client.getDatabase(GeneratedStore.COLLECTION.db())
                .withTimeout(0, TimeUnit.SECONDS)
                .runCommand(Fields.of("validate", GeneratedStore.COLLECTION.name(), "full", true), BsonDocument.class);
        // It mends a missing multikey flag, and only warns.
        if (!reply.getBoolean("valid").getValue() || !reply.getArray("warnings").isEmpty()) {
            throw new Failure(member + " finds fault with its files: " + reply.toJson());
        }
        return member + " is valid, with these entries: "
                + reply.getDocument("keysPerIndex").toJson();
    }

    /** A loaded collection shows here too, as the server builds its indexes. It also builds some for its own tables. */
    void requireNoIndexBuild() {
        BsonDocument build = client.getDatabase("local")
                .getCollection("oplog.rs", BsonDocument.class)
                .find(Filters.and(
                        Filters.eq("ns", GeneratedStore.COLLECTION.db() + ".$cmd"),
                        Filters.exists("o.commitIndexBuild")))
                .first();
        if (build != null) {
            throw new Failure(member + " built an index itself, so not everything came by files: " + build.toJson());
        }
    }

    private void requireSameAsScan(ExtraIndex index) {
        long scanned = count(index, Fields.of("query", index.filter(), "hint", Fields.of("$natural", 1)));
        long found = count(index, index.throughIndex());
        if (found != scanned) {
            throw new Failure(member + " finds " + found + " documents by the index " + index + ", and " + scanned
                    + " by a scan");
        }
    }

    private long count(ExtraIndex index, BsonDocument how) {
        BsonDocument command = Fields.of(
                "count",
                GeneratedStore.COLLECTION.name(),
                "collation",
                index.spec().getDocument("collation", Fields.of("locale", "simple")));
        command.putAll(how);
        return client.getDatabase(GeneratedStore.COLLECTION.db())
                .runCommand(command, BsonDocument.class)
                .getNumber("n")
                .longValue();
    }

    private void requireDocuments(Expected expected) {
        List<BsonDocument> cuts = expected.cuts();
        Fingerprint found = Parallel.map(
                        Budget.ofProcess().processors(),
                        IntStream.rangeClosed(0, cuts.size()).boxed().toList(),
                        range -> read(cuts, range))
                .stream()
                .reduce(Fingerprint.NOTHING, Fingerprint::plus);
        if (!found.equals(expected.documents())) {
            throw new Failure(member + " holds " + found + ", and should hold " + expected.documents());
        }
    }

    private Fingerprint read(List<BsonDocument> cuts, int range) {
        Fingerprint sum = Fingerprint.NOTHING;
        for (RawBsonDocument document : collection
                .find()
                .hintString(CatalogEntry.ID_INDEX)
                .min(range == 0 ? null : cuts.get(range - 1))
                .max(range == cuts.size() ? null : cuts.get(range))) {
            sum = sum.with(RawDocument.of(document), false);
        }
        return sum;
    }

    private void requireEntries(String index, long documents) {
        long entries = collection.countDocuments(new BsonDocument(), new CountOptions().hintString(index));
        if (entries != documents) {
            throw new Failure(member + " has " + entries + " entries in " + index + " for " + documents + " documents");
        }
    }
}
