package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.oplog.Namespaces;
import cutline.restore.files.member.LocalMemberDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** A backed-up replica set whose restores by files can be held at a step, for faults to be aimed at it. */
final class FilesDrill {
    static final String DB = "shop";
    static final int ORDERS = 3000;

    final Sandbox sandbox;
    final ReplicaSet set;
    private final Restoring files;
    private final Snapshot good;
    private final Path startsHeld;

    /** {@code sandbox} has no agents yet. */
    FilesDrill(Sandbox sandbox) {
        this.sandbox = sandbox;
        this.set = sandbox.cluster().config();
        this.files = new Restoring(sandbox, "files");
        this.startsHeld = sandbox.logs().resolveSibling("hold");
        sandbox.startAgents(this::agentSpec);
        Menagerie.run(files.client(), DB, "{createIndexes: 'orders', indexes: [{key: {tags: 1}, name: 'tags'}]}");
        Menagerie.insert(files.client(), DB, "orders", ORDERS, i -> "{_id: %d, tags: ['a', %d]}".formatted(i, i));
        sandbox.init();
        sandbox.cli().json("backup");
        this.good = files.remember();
    }

    /** Its start command waits while starts are {@linkplain #holdStarts held}. */
    AgentSpec agentSpec(Node member) {
        return heldBy(startsHeld, member);
    }

    /** Its start command waits while the file {@code startsHeld} exists. */
    static AgentSpec heldBy(Path startsHeld, Node member) {
        String command = "while [ -e '%s' ]; do sleep 0.05; done; %s".formatted(startsHeld, member.startCommand());
        return AgentSpec.beside(member).with("CUTLINE_START_COMMAND", command);
    }

    void restartAgent(Node member) {
        sandbox.startAgent(member, agentSpec(member));
    }

    /** The next restore gets as far as the first member's swap, with the tripwire laid and the others not yet stopped. */
    void holdStarts() {
        Folders.write(startsHeld, "");
    }

    void releaseStarts() {
        Folders.delete(startsHeld);
    }

    Node awaitStopped() {
        return awaitStopped(set);
    }

    static Node awaitStopped(ReplicaSet set) {
        return Await.value(
                "a member to be stopped",
                () -> set.members().stream()
                        .filter(member -> Files.exists(side(member).resolve("stopped"))
                                && !member.process().isAlive())
                        .findAny());
    }

    /** Until it has built its files and knows the plan, which is all that it needs to take them late. */
    void awaitSwapPlan(Node member) {
        Await.until(
                member + " to keep the plan",
                () -> sideFiles(member).anyMatch(entry -> Files.exists(entry.resolve("plan"))));
    }

    ProcessHandle awaitBuild(Node member) {
        return Await.value(
                "the build of " + member,
                () -> sandbox.agent(member)
                        .handle()
                        .children()
                        .filter(child -> child.info().command().orElse("").endsWith("java"))
                        // Its JVM is started before there is anything to build.
                        .filter(_ -> sideFiles(member).anyMatch(entry -> Files.exists(entry.resolve("build"))))
                        .findAny());
    }

    /** Damages the data first, so that no member can be right by keeping what it had. */
    Cli.Running startRestore(String... options) {
        damage();
        return files.start(good, options);
    }

    void damage() {
        orders().deleteMany(Filters.gt("_id", 10));
    }

    Snapshot now() {
        return files.judge().now();
    }

    MongoCollection<BsonDocument> orders() {
        return Menagerie.collection(files.client(), DB, "orders")
                .withWriteConcern(WriteConcern.MAJORITY.withJournal(true));
    }

    void assertRestored() {
        assertHolds(good);
    }

    /** On every member, with nothing left behind. */
    void assertHolds(Snapshot expected) {
        awaitServing();
        // A leader may have created one more just as it was cancelled, which the agents then tidy up.
        Await.until(
                "staging to go",
                () -> files.client().getDatabase(DB).listCollectionNames().into(new ArrayList<>()).stream()
                        .noneMatch(Namespaces::isStaging));
        files.assertHolds(expected);
        EveryMember members = new EveryMember(sandbox.cluster());
        // First, as a late member is taken out of service for as long as it has a side folder.
        members.awaitNothingLeft();
        members.assertEqualAndValid();
    }

    void awaitServing() {
        EveryMember.awaitServing(set);
    }

    void awaitStatus(String words) {
        Await.until(
                "status to say '" + words + "'",
                () -> sandbox.cli().run("status").out().contains(words));
    }

    void awaitAgentLog(Node member, String words) {
        Await.until(
                member + "'s agent to say '" + words + "'",
                () -> sandbox.agent(member).log().contains(words));
    }

    static long countOn(Node member) {
        return member.client().getDatabase(DB).getCollection("orders").countDocuments();
    }

    static long initialSyncs(Node member) {
        return member.process()
                .log()
                .lines()
                .filter(line -> line.contains("\"Initial sync done\""))
                .count();
    }

    static void assertCancelled(Cli.Result result) {
        assertThat(result.status()).as(result.toString()).isEqualTo(1);
        assertThat(result.json().getString("reason")).contains("cancelled");
    }

    static Path side(Node member) {
        return member.dataFolder().resolve(LocalMemberDisk.SIDE_FOLDER);
    }

    static Stream<Path> sideFiles(Node member) {
        return Optional.ofNullable(side(member).toFile().list()).stream()
                .flatMap(Stream::of)
                .map(side(member)::resolve);
    }
}
