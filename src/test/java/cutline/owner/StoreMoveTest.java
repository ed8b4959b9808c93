package cutline.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.KeepPolicy;
import cutline.archive.KeptList;
import cutline.backup.BackupRequest;
import cutline.backup.Backups;
import cutline.compaction.ModelGroup;
import cutline.control.BackupRules;
import cutline.control.ClusterErasures;
import cutline.control.Control;
import cutline.control.Goals;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.MoveLock;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.Silence;
import cutline.control.StoreApproval;
import cutline.copy.StoreCopy;
import cutline.copy.Unwarned;
import cutline.store.Fixture;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreMoveTest {
    private static final StoreAddress FIRST = new StoreAddress("backups", "prod", "http://127.0.0.1:1");
    private static final StoreAddress SECOND = new StoreAddress("backups", "prod", "http://127.0.0.1:2");

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final MoveLock lock = new MoveLock(control);
    private final StoreMove.Tables tables = new StoreMove.Tables(
            control,
            new ClusterErasures(new MemoryTable(clock), control),
            new StoreApproval(new MemoryTable(clock), () -> false),
            lock);
    private final Archive store = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(store, ModelGroup.PLAIN, new Random(1), 10);

    @BeforeEach
    void backUp() {
        group.done("first", group.copy("first", 1));
        clock.sleep(Duration.between(clock.now(), group.now().instant()));
    }

    @Test
    void aNewEndpointIsTheSameStoreButTheWayBackFromACopyIsAMove() {
        save(FIRST, store);
        assertThat(begin(SECOND, store).stays()).isTrue();

        save(SECOND, copyOf(store));
        control.operations().start(Backups.operation("running", "client", clock.now(), new BackupRequest(false, 0)));

        assertThatThrownBy(() -> begin(FIRST, store)).hasMessageContaining("the store cannot change while");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0-every-kind", "0.2.1-filled"})
    void aStoreOfAnEarlierReleaseGetsAnIdAndNothingElse(String fixture) {
        ObjectStore old = Fixture.named(fixture).open();
        List<ObjectStore.Listed> before = old.list("");
        control.settings().put(Rows.ONLY, settings(FIRST));
        assertThat(begin(SECOND, new Archive(old)).stays())
                .as("until it can be told")
                .isFalse();

        new StoreIds(control).note(FIRST, old);
        new StoreIds(control).note(FIRST, old);

        assertThat(old.list("")).containsAll(before).hasSize(before.size() + 1);
        assertThat(begin(SECOND, new Archive(old)).stays()).isTrue();
    }

    @Test
    void oneThatWaitedAtItsPromptUndoesNoExclusion() {
        save(FIRST, store, "shop.sessions");
        StoreMove waiting = begin(FIRST, store);
        BackupRules asItRead = waiting.latestRules(KeptList.EMPTY);
        save(FIRST, store, "shop.cards");

        assertThat(commit(waiting, FIRST, asItRead)).isFalse();

        assertThat(store.exclusions().read().names()).containsExactly("shop.cards");
    }

    @Test
    void norALongerKeepPolicy() {
        KeepPolicy monthly = new KeepPolicy(Duration.ZERO, Duration.ZERO, Duration.ofDays(400));
        save(FIRST, store);
        StoreMove waiting = begin(FIRST, store);
        assertThat(commit(begin(FIRST, store), FIRST, BackupRules.NONE.storing(monthly, List.of())))
                .isTrue();

        assertThat(commit(waiting, FIRST, BackupRules.NONE)).isFalse();

        assertThat(store.keptBackups().read().policy()).isEqualTo(monthly);
    }

    @Test
    void whatWasIncludedWithAMoveStaysSoOnTheWayBack() {
        Archive copy = copyOf(store);
        save(FIRST, store, "shop.cards");
        save(FIRST, store, "shop.cards", "shop.sessions");
        save(SECOND, copy, "shop.cards");
        group.advance(3, 1);

        assertThat(begin(FIRST, store).latestRules(KeptList.EMPTY).excluded()).containsExactly("shop.cards");
    }

    private void save(StoreAddress address, Archive archive, String... excluded) {
        assertThat(commit(
                        begin(address, archive), address, BackupRules.NONE.storing(KeepPolicy.NONE, List.of(excluded))))
                .isTrue();
    }

    private StoreMove begin(StoreAddress address, Archive archive) {
        return new StoreMove(
                tables,
                control.settings().get(Rows.ONLY),
                address,
                archive,
                archive.ledger().read().leadingGroup().orElseThrow());
    }

    private boolean commit(StoreMove move, StoreAddress address, BackupRules rules) {
        try (lock) {
            return move.commit(
                            new StoreMove.Wanted(
                                    settings(address),
                                    rules,
                                    true,
                                    Goals.NONE,
                                    kept -> kept.withPolicy(rules.keep(), null),
                                    clock.now()),
                            () -> {},
                            true)
                    .isPresent();
        }
    }

    private static Settings settings(StoreAddress address) {
        return new Settings(address, null, Duration.ofDays(7), true, null);
    }

    private static Archive copyOf(Archive source) {
        Archive copy = new Archive(new MemoryStore());
        new StoreCopy(source, copy, new Unwarned()).run();
        return copy;
    }
}
