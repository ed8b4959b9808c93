package cutline.cli;

import com.mongodb.MongoNamespace;
import cutline.cli.input.WrongUsage;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import cutline.past.Name;
import cutline.restore.plan.Scope;
import java.util.Set;
import java.util.function.Supplier;
import picocli.CommandLine.Parameters;

/** Mixed into a command, this names one collection. */
class CollectionOption {
    @Parameters(paramLabel = "DB.COLL", description = "The collection, by the name that it had then.")
    String namespace;

    CollectionOption() {}

    CollectionOption(String namespace) {
        this.namespace = namespace;
    }

    /** Finds what is wrong with the name itself, which needs no store. */
    void validate() {
        String text = namespace.stripLeading();
        int dot = text.indexOf('.');
        if (dot <= 0 || dot == text.length() - 1) {
            throw new WrongUsage("'" + namespace + "' is not DB.COLL; write it like tollmere.shipments");
        }
        if (!Namespaces.isUserDatabase(text.substring(0, dot))) {
            throw new WrongUsage("the admin, config and local databases are not kept as data");
        }
        try {
            MongoNamespace.checkDatabaseNameValidity(text.substring(0, dot));
        } catch (IllegalArgumentException wrong) {
            throw new WrongUsage("'" + text.substring(0, dot) + "' cannot be the name of a database");
        }
    }

    TypedName typed() {
        return new TypedName("the name", namespace);
    }

    /** See {@link TypedName#among} for {@code known}. */
    MongoNamespace name(Supplier<Set<String>> known) {
        String name = typed().among(known);
        if (Scope.namesDatabase(name) || name.equals(Scope.db(name) + ".")) {
            throw new WrongUsage("'" + namespace + "' is not DB.COLL; write it like tollmere.shipments");
        }
        return new MongoNamespace(name);
    }

    /** Why there is nothing to read: the name was a view's in {@code cluster}, or nothing's. */
    static RuntimeException absent(ClusterAt cluster, Name name, String when) {
        boolean view =
                cluster.views(name.db()).stream().anyMatch(each -> each.name().equals(name.collection()));
        return view
                ? new WrongUsage(name + " is a view, which holds no documents; name the collection under it")
                : new NoSuchDocument("there was no collection " + name + " " + when);
    }
}
