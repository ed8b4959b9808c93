package cutline.cli;

import com.google.common.base.Suppliers;
import com.google.common.net.InetAddresses;
import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.SystemClock;
import cutline.base.Units;
import cutline.cli.input.Filters;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.cli.output.ProgressLine;
import cutline.local.Listening;
import cutline.local.MongodProgram;
import cutline.local.ScratchFolder;
import cutline.open.OpenPast;
import cutline.open.Opening;
import cutline.restore.plan.NameChoice;
import cutline.restore.plan.NamePatterns;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "open",
        description = "Serve collections as they were at a time, read-only, to mongosh, Compass or any driver.",
        footer = {
            "%nIt prints an address with a login, and serves until it is stopped.",
            "%nExamples:",
            "  cutline open --time '2 hours ago' --only shop.orders --dir /scratch/open --mongod mongod",
            "  cutline open --time latest --only shop --where '{tenant: 7}' --dir /scratch/open --mongod mongod"
        })
final class OpenCommand implements Runnable {
    private static final int LAST_PORT = 65_535;

    @Option(names = "--time", paramLabel = "T", required = true, description = "Any restorable time, or 'latest'.")
    ClusterTime time;

    @Option(
            names = "--only",
            paramLabel = "PATTERN",
            required = true,
            arity = "1..*",
            description = "DB or DB.COLLECTION, in which * matches anything; may be repeated.")
    List<String> only = new ArrayList<>();

    @Option(names = "--except", paramLabel = "PATTERN", description = "Leave these out; may be repeated.")
    List<String> except = new ArrayList<>();

    @Option(names = "--where", paramLabel = "JSON", description = "Only the documents that match this MongoDB filter.")
    String where = "{}";

    @Option(names = "--port", paramLabel = "P", description = "Default: any free one.")
    int port;

    @Option(
            names = "--bind",
            paramLabel = "IP",
            description = "Also listen on this address of the machine, without TLS. Default: only on loopback.")
    String bind = "127.0.0.1";

    @Option(names = "--for", paramLabel = "SPAN", description = "Stop after serving for this long, such as 8h.")
    @Nullable
    Duration span;

    @Mixin
    PrivateServerOptions server;

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    @Override
    public void run() {
        Listening listening = listening();
        BsonDocument filter = Filters.parse("--where", where);
        StoreAddress address = store.address();
        MongodProgram program = MongodProgram.at(server.mongod);
        Clock clock = new SystemClock();
        try (ScratchFolder folder = ScratchFolder.claim(server.dir);
                ObjectStore opened = store.open(address)) {
            try {
                Archive archive = new Archive(opened);
                time = TypedTime.settle(archive, plainNames(), time, output);
                NameChoice choice = choice(archive);
                output.note("Restoring " + choice + " as of " + time.describe() + " in " + server.dir + ".");
                OpenPast past;
                try (ProgressLine progress = output.progress()) {
                    past = new Opening(folder, program, listening, clock, progress::update)
                            .open(address, opened, time, choice, filter);
                }
                announce(past);
                past.serve(span, clock, output::note);
            } catch (RuntimeException e) {
                if (!folder.wasInterrupted()) {
                    throw e;
                }
            }
        }
    }

    private Listening listening() {
        if (port < 0 || port > LAST_PORT) {
            throw new WrongUsage("--port must be from 1 to " + LAST_PORT);
        }
        if (!InetAddresses.isInetAddress(bind)) {
            throw new WrongUsage("--bind '" + bind + "' is not an IP address, such as 10.0.0.5, or 0.0.0.0 for all");
        }
        return new Listening(InetAddresses.forString(bind), port);
    }

    /** None if there is a pattern, which could match any. */
    private List<String> plainNames() {
        List<String> names = only.stream()
                .map(typed -> new TypedName("--only", typed).tidy())
                .toList();
        return names.stream().anyMatch(name -> name.contains(NamePatterns.ANY)) ? List.of() : names;
    }

    private NameChoice choice(Archive archive) {
        Supplier<Set<String>> known = Suppliers.memoize(() -> TypedName.namesAt(archive.view(), List.of(time)));
        return new NameChoice(TypedName.patterns("--only", only, known), TypedName.patterns("--except", except, known));
    }

    private void announce(OpenPast past) {
        past.remarks().forEach(output::note);
        output.note("Serving " + Units.some(past.names()) + ", read-only, "
                + (span == null ? "until this is stopped" : "for " + Units.span(span)) + ".");
        List<BsonDocument> twins = past.twins().stream()
                .map(each -> Json.object(
                        "collection", each.collection().visible().toString(),
                        "shard", each.shard(),
                        "keptIn", each.keptIn().toString()))
                .toList();
        output.result(
                Json.object(
                        "uri", past.uri(),
                        "time", time,
                        "names", past.names(),
                        "twins", twins,
                        "remarks", past.remarks()),
                past.uri());
        output.stream().flush();
    }
}
