package cutline.cli;

import com.mongodb.ConnectionString;
import cutline.cli.input.MongoUris;
import cutline.cli.input.WrongUsage;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Mixed into a command, this gives it {@code --cluster}, which may also come before the command's name. */
public final class ClusterOption {
    private static final String NAME = "--cluster";
    private static final String VARIABLE = "CUTLINE_CLUSTER";

    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    @Option(names = NAME, paramLabel = "URI", description = "A mongos of the cluster. Default: $" + VARIABLE + ".")
    @Nullable
    String typed;

    public boolean isGiven() {
        return !text().isBlank();
    }

    /** Whether it is on the command line, and not only in the environment. */
    boolean isTyped() {
        return typedAnywhere() != null;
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

    private @Nullable String typedAnywhere() {
        return typed != null ? typed : command.root().findOption(NAME).getValue();
    }

    private String text() {
        String text = typedAnywhere();
        return text != null ? text : System.getenv().getOrDefault(VARIABLE, "");
    }
}
