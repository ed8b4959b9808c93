package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.ChangedSource;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.io.IOException;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The agent runs a build whose keys are not the server's, as it would after an unforeseen change in the server. */
class WrongEncoderIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int COUNT = 500;
    private static final ChangedSource OTHER_TYPE_BITS =
            new ChangedSource("index/KeyEncoder.java", "LONG_BITS = 0b01;", "LONG_BITS = 0b10;");
    private static final ChangedSource NO_FORMAT_CHECK =
            new ChangedSource("restore/files/member/FormatCheckRun.java", "ATTEMPTS = 3;", "ATTEMPTS = 0;");

    private final Sandbox sandbox =
            LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().members(1));
    private final Rewinding shop = Rewinding.in(sandbox, "shop");
    private final Restoring restoring = new Restoring(sandbox, "files");

    @Test
    void anIndexWithOtherKeysIsBuiltByTheServer() throws IOException {
        Snapshot good = backUpAndDamage(new ChangedSource("bson/HashedKey.java", "int SEED = 0;", "int SEED = 1;"));

        restoring.restore(good);

        assertRight(good);
        assertThat(loggedInserts()).isLessThan(COUNT / 10);
        assertThat(events())
                .contains("the index hashed of shop.parcels: in a trial")
                .doesNotContain("the index weight");
    }

    @Test
    void aCollectionWhoseIdsHaveOtherKeysIsLoaded() throws IOException {
        Snapshot good = backUpAndDamage(
                new ChangedSource("index/NumberEncoder.java", "ZERO = 41;", "ZERO = 42;"), NO_FORMAT_CHECK);

        restoring.restore(good);

        assertRight(good);
        assertThat(loggedInserts()).isEqualTo(COUNT);
        assertThat(events()).contains("loading shop.parcels");
    }

    /** No pipeline shows type bits, so it takes the member's own files to find this. */
    @Test
    void otherTypeBitsLeadToALoad() throws IOException {
        assertLoaded(OTHER_TYPE_BITS, "where Cutline makes");
    }

    @Test
    void soDoesAnUnknownFormat() throws IOException {
        assertLoaded(
                new ChangedSource("index/IndexSpec.java", "UNIQUE_FORMAT = 14;", "UNIQUE_FORMAT = 13;"),
                "which Cutline does not write");
    }

    @Test
    void aMemberThatWasNotCheckedInTimeStillRefusesSuchFiles() throws IOException {
        Snapshot good = backUpAndDamage(OTHER_TYPE_BITS, NO_FORMAT_CHECK);

        restoring.restore(good);

        assertRight(good);
        assertThat(loggedInserts()).isEqualTo(COUNT);
        assertThat(events().replaceAll("\\s+", " ")).contains("loading every collection", "where Cutline makes");
    }

    /** Its document is neither among the first, which are sampled, nor the first with its type. */
    @Test
    @Tag("soak")
    @ExpectedFailure("an index key that Cutline writes wrongly for a value which no sample holds is not noticed")
    void soDoesAKeyThatIsWrongForOneValue() throws IOException {
        backUpAndDamage(new ChangedSource("index/NumberEncoder.java", "void write(long value) {", """
                void write(long given) {
                    long value = given == 777_777 ? 1 : given;"""));
        shop.insert("parcels", 5_000, n -> "{_id: %d, kg: %d}".formatted(COUNT + n, n == 4_000 ? 777_777 : n));

        Given.that(() -> restoring.restore(shop.remember()));

        assertThat(shop.collection("parcels").countDocuments(new Document("kg", 777_777)))
                .isOne();
    }

    private void assertLoaded(ChangedSource fault, String reason) throws IOException {
        Snapshot good = backUpAndDamage(fault);

        restoring.restore(good);

        assertRight(good);
        assertThat(loggedInserts()).isEqualTo(COUNT);
        assertThat(events().replaceAll("\\s+", " ")).contains("loading its collections", reason);
    }

    private Snapshot backUpAndDamage(ChangedSource... faults) throws IOException {
        Node member = sandbox.cluster().members().getFirst();
        Child agent = new Child(
                "agent",
                List.of(
                        ChangedSource.buildInto(LAB.newFolder(), faults).toString(),
                        "agent",
                        "--node=" + member.uri(),
                        "--listen=off",
                        "--start-command=" + member.startCommand(),
                        "--state-dir=" + sandbox.stateFolder(member)),
                LocalStore.CREDENTIALS,
                sandbox.logs().resolve("agent.log"));
        agent.start();
        LAB.closing(agent::kill);
        shop.run(
                "{createIndexes: 'parcels', indexes: [{key: {k: 'hashed'}, name: 'hashed'}, {key: {kg: 1}, name: 'weight'}]}");
        shop.insert("parcels", COUNT, n -> "{_id: %d, k: %d, kg: {$numberLong: '%d'}}".formatted(n, n, n));
        Rewinding.backedUp(sandbox);
        Snapshot good = shop.remember();
        shop.delete("parcels", "{k: {$gt: 9}}");
        return good;
    }

    private void assertRight(Snapshot expected) {
        restoring.assertHolds(expected);
        new EveryMember(sandbox.cluster()).assertEqualAndValid();
    }

    private long loggedInserts() {
        return new LoggedInserts(sandbox.cluster()).into(shop.uuid("parcels"));
    }

    private String events() {
        return sandbox.cli().run("events").succeeded().out();
    }
}
