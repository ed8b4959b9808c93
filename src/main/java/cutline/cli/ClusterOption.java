package cutline.cli;

import com.mongodb.ConnectionString;
import cutline.cli.input.MongoUris;
import cutline.cli.input.WrongUsage;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.owner.SameStore;
import cutline.store.CheckedStore;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Mixed into a command, this gives it {@code --cluster}, which may also come before the command's name. */
public final class ClusterOption {
    private static final String NAME = "--cluster";
    private static final String VARIABLE = "CUTLINE_CLUSTER";

    @Option(names = NAME, paramLabel = "URI", description = "A mongos of the cluster. Default: $" + VARIABLE + ".")
    @Nullable
    String typed;

    /** Gives a {@code --cluster} that came before the command's name to that command. */
    static void passDown(ParseResult parsed) {
        OptionSpec before = parsed.matchedOption(NAME);
        CommandLine command = parsed.asCommandLineList().getLast();
        OptionSpec own = command.getCommandSpec().findOption(NAME);
        if (before == null || own == null) {
            return;
        }
        String uri = before.getValue();
        if (own.getValue() != null && !uri.equals(own.getValue())) {
            throw new ParameterException(command, NAME + " is given twice, and the two differ");
        }
        own.setValue(uri);
    }

    public boolean isGiven() {
        return !text().isBlank();
    }

    /** Whether it is on the command line, and not only in the environment. */
    boolean isTyped() {
        return typed != null;
    }

    public ConnectionString uri() {
        if (!isGiven()) {
            throw new WrongUsage("which cluster? Give " + NAME + " mongodb://MONGOS:PORT, or set " + VARIABLE);
        }
        return MongoUris.parse(NAME, text());
    }

    public Cluster connect() {
        return Cluster.connect(uri());
    }

    /** Connects for {@code reading} alone, which is repeated during an election. */
    <T> T read(Function<Cluster, T> reading) {
        try (Cluster connected = connect()) {
            return Failovers.read(() -> reading.apply(connected));
        }
    }

    /** If that is the cluster's address, every call is refused while it leads this host to another store than the agents'. */
    ObjectStore open(StoreAddress address) {
        ObjectStore store = Stores.open(address);
        if (!address.scheme().dependsOnHost()) {
            return store;
        }
        return new CheckedStore(
                store,
                () -> read(connected -> {
                    new SameStore(connected.control(), address, store).require();
                    return store;
                }));
    }

    private String text() {
        return typed != null ? typed : System.getenv().getOrDefault(VARIABLE, "");
    }
}
