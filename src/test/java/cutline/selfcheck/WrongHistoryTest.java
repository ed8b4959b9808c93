package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Epoch;
import cutline.archive.LogState;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.bson.RawDocument;
import cutline.chain.ChainWriter;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ControlSnapshot;
import cutline.control.Lease;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.fold.Unfoldable;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.mongo.Member;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WrongHistoryTest {
    private final ManualClock clock = new ManualClock();
    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);
    private SelfCheck check;
    private ChainWriter<LogState, RunRef> log;

    @BeforeEach
    void storeAChangeToADocumentThatIsNotThere() {
        group.done("first", group.copy("first", 1));
        group.advance(10, 5);
        log = archive.log("g").takeOver(2, "test");
        log(Runs.key(0, 99), Version.Kind.DIFF, "{u: {a: 1}}");

        Control control = new Control(new MemoryTable(clock), new Silence());
        AgentContext context = new AgentContext(
                null,
                new Member.Place(ModelGroup.PLAIN, "", "", null),
                _ -> archive,
                () -> ControlSnapshot.EMPTY,
                clock);
        HeldLease heldLease = new HeldLease(
                control,
                clock,
                control.leases()
                        .claim(Lease.COMPACTION, ModelGroup.PLAIN, "host", "run")
                        .orElseThrow());
        check = new SelfCheck(context, new StoreAddress("bucket", "", null), heldLease, () -> Duration.ofDays(7));
    }

    @Test
    void aCompactionThatCannotFoldWithdrawsThatCollectionAndAsksForOneImage() {
        check.followUp(failureToFold());
        log(Runs.key(0, 1), Version.Kind.DELETE, "{}");
        check.followUp(failureToFold());

        ArchiveView view = archive.view();
        assertThat(view.withdrawn()).extracting(Withdrawal::only).containsExactly("db.c");
        assertThat(view.window().contains(newest().time())).isFalse();
        assertThat(view.about(List.of("db.other")).window().contains(newest().time()))
                .isTrue();
        assertThat(view.imageWantedAfter(view.groups().getFirst())).isPresent();
    }

    @Test
    void anyOtherFailureWithdrawsNothing() {
        check.followUp(new Failure("the temporary folder is full"));

        assertThat(archive.withdrawals().read()).isEmpty();
    }

    @Test
    void aWrongCollectionIsWithdrawnUnderItsLaterNamesToo() {
        check.followUp(failureToFold());
        Key entry = Key.ofCatalogEntry(Runs.collection(0));
        log(entry, Version.Kind.DDL, "{renameCollection: 'db.c', to: 'db.d'}");
        log(entry, Version.Kind.DDL, "{renameCollection: 'db.d', to: 'db.e'}");

        new Renames(archive, ModelGroup.PLAIN).follow();
        new Renames(archive, ModelGroup.PLAIN).follow();

        assertThat(archive.view().withdrawn()).extracting(Withdrawal::only).containsExactly("db.c", "db.d", "db.e");
    }

    private Unfoldable failureToFold() {
        return catchThrowableOfType(
                Unfoldable.class,
                () -> newest().state()
                        .documents(KeyRange.of(Runs.collection(0)))
                        .toList());
    }

    private Moment newest() {
        return Moment.newest(archive, ModelGroup.PLAIN).orElseThrow();
    }

    private void log(Key key, Version.Kind kind, String body) {
        Epoch open = log.state().openEpoch().orElseThrow();
        ClusterTime time = open.settled().next();
        RunRef run = log.put(RunWriter.write(List.of(new Version(
                key, time, 0, kind, RawDocument.of(BsonDocument.parse(body)).copy()))));
        log.commit(
                log.state().with(new Epoch(open.number(), open.start(), time, open.shards(), null), null, 0),
                List.of(run),
                List.of(run.object()));
    }
}
