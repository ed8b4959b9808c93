import com.google.common.base.Stopwatch;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Ports;
import cutline.lab.sandbox.ReplicaSet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.bson.Document;

/** One shard's restore by files: stop the members, build as standalones, perhaps copy, and start again. */
final class FileRestore {
    private final Hosts hosts;
    private final ReplicaSet shard;
    private final List<String> times;
    private final String stamp = "cutline-built-" + UUID.randomUUID();
    private final StringBuilder phases = new StringBuilder();

    /** {@code times} are {@link Builder}'s. */
    FileRestore(Hosts hosts, ReplicaSet shard, ClusterTime... times) {
        this.hosts = hosts;
        this.shard = shard;
        this.times = Stream.of(times).map(time -> "" + time.value()).toList();
    }

    /** The first {@code builders} members build, the next {@code copies} get a copy, and any others miss the restore. */
    String run(int builders, int copies) {
        List<Node> members = shard.members();
        phase("stop", members, Node::stop);
        phase("build", members.subList(0, builders), this::build);
        if (copies > 0) {
            phase("copy", members.subList(builders, builders + copies), this::copy);
        }
        phase("start", members, this::start);
        phase("elect", members.subList(0, 1), first -> {
            shard.stepUp(first);
            first.admin(Document.parse("{appendOplogNote: 1, data: {}, writeConcern: {w: 'majority'}}"));
        });
        return phases.toString();
    }

    private void build(Node member) {
        int port = Ports.take();
        Child standalone = hosts.start(member, "standalone", List.of(
                Checkout.mongoProgram(ClusterSpec.DEFAULT_VERSION, "mongod").toString(),
                "--port=" + port,
                "--bind_ip=" + Ports.HOST,
                "--nounixsocket",
                "--dbpath=" + member.dataFolder(),
                "--wiredTigerCacheSizeGB=1",
                "--setParameter=diagnosticDataCollectionEnabled=false",
                "--setParameter=ttlMonitorEnabled=false",
                "--setParameter=disableLogicalSessionCacheRefresh=true"));
        LocalStore store = hosts.sandbox().store();
        List<String> builder = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-Xmx320m",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                "Builder",
                store.url(),
                store.endpoint(),
                "mongodb://" + Ports.HOST + ":" + port,
                shard.name()));
        builder.addAll(times);
        hosts.run(member, "builder", builder);
        standalone.stop();
        Hosts.require(standalone);
        stamp(member);
    }

    private void copy(Node member) {
        Path source = shard.members().getFirst().dataFolder();
        member.wipe();
        // The stamp must not arrive before the files that it vouches for.
        String copy = "tar -C \"$1\" --exclude='cutline-built-*' -c . | tar -C \"$2\" -x && find \"$2\" -exec sync {} +";
        hosts.run(member, "copy", List.of("bash", "-o", "pipefail", "-c", copy, "copy", "" + source, "" + member.dataFolder()));
        stamp(member);
    }

    /** A member that missed the restore would rejoin as a healthy secondary with the old data, so it syncs anew. */
    private void start(Node member) {
        if (!Files.exists(member.dataFolder().resolve(stamp)) && !Boolean.getBoolean("unguarded")) {
            member.wipe();
        }
        member.start();
        hosts.pin(member);
    }

    private void stamp(Node member) {
        Folders.write(member.dataFolder().resolve(stamp), "");
    }

    private void phase(String name, List<Node> members, Consumer<Node> work) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        Parallel.forEach(members.size(), members, work);
        phases.append(" %s %.1f".formatted(name, stopwatch.elapsed().toMillis() / 1e3));
    }
}
