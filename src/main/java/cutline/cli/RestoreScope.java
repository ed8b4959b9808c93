package cutline.cli;

import com.mongodb.MongoNamespace;
import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.cli.input.WrongUsage;
import cutline.inspect.Lookup;
import cutline.inspect.Lookup.Found;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import cutline.restore.plan.Name;
import cutline.restore.plan.Scope;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose part of the cluster to restore. */
final class RestoreScope {
    @Option(
            names = "--only",
            paramLabel = "DB[.COLL]",
            description = "Only this, with the rest of the cluster live. May be repeated.")
    List<String> only = new ArrayList<>();

    @Option(names = "--as", paramLabel = "DB[.COLL]", description = "Under this new name, leaving the original alone.")
    @Nullable
    String as;

    @Option(names = "--id", paramLabel = "JSON", description = "Only the document with this _id. May be repeated.")
    List<String> ids = new ArrayList<>();

    /** The ids as they are stored, each as {@code {_id: value}}. Every one must have had a document. */
    List<BsonDocument> ids(Archive source, ClusterTime time) {
        if (ids.isEmpty()) {
            return List.of();
        }
        ClusterAt past = ClusterAt.of(source.view().about(scope().only()), time);
        Name name = Name.parse(scope().only().getFirst());
        Lookup lookup = new Lookup(
                past,
                past.collection(name.db(), name.collection())
                        .orElseThrow(() -> new Refused(name + " was not a collection at " + time.describe())));
        return ids.stream()
                .map(typed -> storedId(lookup, name, typed))
                .distinct()
                .toList();
    }

    private static BsonDocument storedId(Lookup lookup, Name name, String typed) {
        DocumentOption document = new DocumentOption();
        document.namespace = name.toString();
        document.id = typed;
        List<BsonValue> found =
                lookup.find(document.id().readings()).stream().map(Found::id).toList();
        if (found.isEmpty()) {
            throw document.missing(
                    "at " + lookup.cluster().time().describe(),
                    lookup.find(document.id().nearMisses()).stream()
                            .map(Found::id)
                            .toList());
        }
        document.requireOneMeaning(found);
        return new BsonDocument("_id", found.getFirst());
    }

    Scope scope() {
        List<String> entries =
                only.stream().map(entry -> name("--only", entry)).distinct().toList();
        if (!ids.isEmpty() && (entries.size() != 1 || Scope.namesDatabase(entries.getFirst()) || as != null)) {
            throw new WrongUsage("--id needs exactly one --only DB.COLL, and no --as; 'cutline get' prints a document");
        }
        if (as == null) {
            return new Scope(entries, null);
        }
        String target = name("--as", as);
        if (entries.size() != 1) {
            throw new WrongUsage("--as needs exactly one --only");
        }
        if (Scope.namesDatabase(target) != Scope.namesDatabase(entries.getFirst())) {
            throw new WrongUsage(
                    Scope.namesDatabase(target)
                            ? "--as needs a database and a collection, like " + Scope.db(entries.getFirst()) + "."
                                    + target
                            : "--only names a database, so --as must name one too");
        }
        if (!Scope.namesDatabase(target) && !Name.parse(target).ordinary()) {
            throw new WrongUsage("--as cannot be " + target + ", a name that MongoDB or Cutline keeps for itself");
        }
        return new Scope(entries, target.equals(entries.getFirst()) ? null : target);
    }

    /** {@code DB.*} is how other tools spell a whole database. */
    static String name(String option, String typed) {
        String entry = typed.strip().replaceFirst("^([^.]*)\\.\\*$", "$1");
        String db = Scope.db(entry);
        try {
            MongoNamespace.checkDatabaseNameValidity(db);
        } catch (IllegalArgumentException wrong) {
            throw new WrongUsage(option + " '" + typed + "' is not DB or DB.COLLECTION");
        }
        if (entry.endsWith(".") || entry.contains("$")) {
            throw new WrongUsage(option + " '" + typed + "' is not DB or DB.COLLECTION");
        }
        if (!Namespaces.isUserDatabase(db)) {
            throw new WrongUsage("the " + db + " database is not restored as data; for users and roles give --users");
        }
        return Scope.namesDatabase(entry) ? entry : Name.parse(entry).visible().toString();
    }
}
