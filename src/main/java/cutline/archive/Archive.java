package cutline.archive;

import cutline.base.Damaged;
import cutline.chain.Chain;
import cutline.chain.StoredForm;
import cutline.run.RunRef;
import cutline.store.ObjectStore;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Where each thing lives in a store. */
public record Archive(ObjectStore store) {
    public static final String LEDGER = "ledger";
    public static final String OUTCOMES = "outcomes/";

    public static final String WITHDRAWALS = "withdrawn";
    public static final String KEPT = "kept";
    public static final String EXCLUSIONS = "excluded";

    private static final StoredForm<Outcome> OUTCOME = StoredForm.of(Outcome.class);

    public Ledger ledger() {
        return new Ledger(store, LEDGER, backup -> OUTCOME.get(store, outcomeKey(backup)), keptBackups());
    }

    public Withdrawals withdrawals() {
        return new Withdrawals(store, WITHDRAWALS);
    }

    public Erasures erasures() {
        return new Erasures(store);
    }

    public KeptBackups keptBackups() {
        return new KeptBackups(store, KEPT);
    }

    public Exclusions exclusions() {
        return new Exclusions(store, EXCLUSIONS);
    }

    public WrongTimes wrongTimes() {
        return new WrongTimes(store, "clocks");
    }

    /** Changes whenever the ledger or the withdrawals do, and costs far less than reading them. */
    public List<String> revision() {
        return Stream.of(LEDGER, WITHDRAWALS)
                .flatMap(folder -> store.list(folder + "/", 1).stream())
                .map(ObjectStore.Listed::key)
                .toList();
    }

    /** Each link commits the runs of one slice. */
    public Chain<LogState, RunRef> log(String group) {
        return new Chain<>(store, groupFolder(group) + "/log", LogState.EMPTY, RunRef.class, LogState::onlyItsEnd);
    }

    public Chain<Layers, RunRef> layers(String group) {
        return new Chain<>(store, groupFolder(group) + "/layers", Layers.EMPTY, RunRef.class);
    }

    /** A log, or any chain of layers, by its {@link Chain#folder}. */
    public Chain<?, RunRef> chainIn(String folder) {
        return folder.endsWith("/log")
                ? new Chain<>(store, folder, LogState.EMPTY, RunRef.class)
                : new Chain<>(store, folder, Layers.EMPTY, RunRef.class);
    }

    /** The folder of the chain on which a group copies its image for a backup. */
    public static String imageFolder(String backup, String group) {
        return groupFolder(group) + "/images/" + backup;
    }

    /** The chain on which a group's base for a {@link KeptBackup} is written. */
    public Chain<Layers, RunRef> keptBase(String backup, String group) {
        return new Chain<>(store, keptFolder(backup, group), Layers.EMPTY, RunRef.class);
    }

    public static String keptFolder(String backup, String group) {
        return groupFolder(group) + "/kept/" + backup;
    }

    /** All of a group's chains are in here, so that one listing shows its garbage. */
    public static String groupFolder(String group) {
        return "groups/" + group;
    }

    /** For one that is damaged, the ledger answers. It has no answer yet while it has the backup as undecided. */
    public Optional<Outcome> outcome(String backup) {
        try {
            return OUTCOME.get(store, outcomeKey(backup));
        } catch (Damaged damaged) {
            if (damaged.isAsWritten()) {
                throw damaged;
            }
            LedgerState ledger = ledger().read();
            return ledger.undecided().contains(backup)
                    ? Optional.empty()
                    : ledger.backup(backup).or(() -> Optional.of(unreadable(backup, Instant.EPOCH)));
        }
    }

    /** Tells readers to look for this backup's outcome. It must come before a done outcome. */
    public void begin(String backup) {
        ledger().update(state ->
                outcome(backup).isPresent() ? state : state.withUndecided(LedgerState.plus(state.undecided(), backup)));
    }

    /** Ends a backup for good. Returns the outcome that stands, which is another's if that came first. */
    public Outcome decide(Outcome proposed) {
        String key = outcomeKey(proposed.id());
        Outcome outcome = store.putIfAbsent(key, OUTCOME.encode(proposed))
                ? proposed
                : outcome(proposed.id()).orElseGet(() -> unreadable(proposed.id(), proposed.endedAt()));
        ledger().update(state -> state.withOutcome(outcome));
        return outcome;
    }

    /** The ledger, with any outcome that has been stored but not yet copied into it. */
    public LedgerState contents() {
        LedgerState stored = ledger().read();
        LedgerState state = stored;
        for (Optional<Outcome> outcome : store.each(stored.undecided(), this::outcome)) {
            state = outcome.map(state::withOutcome).orElse(state);
        }
        return state;
    }

    public ArchiveView view() {
        return new ArchiveView(this, contents());
    }

    /** For a reader that needs only a few of the groups, at a time that it knows to be restorable. */
    public ArchiveView viewOnDemand() {
        return ArchiveView.onDemand(this, contents());
    }

    /** Its window also takes in the times at which a restore was changing the cluster, and withdrawn ones. */
    public ArchiveView viewWithDirtySpans() {
        return new ArchiveView(this, contents().withDirty(List.of())).ignoringWithdrawals();
    }

    public GroupView group(Group group, LedgerState ledger) {
        return new GroupView(this, group, ledger.backups(), ledger.floor());
    }

    private static Outcome unreadable(String backup, Instant endedAt) {
        return Outcome.failed(backup, "its stored outcome is damaged", endedAt);
    }

    private static String outcomeKey(String backup) {
        return OUTCOMES + backup;
    }
}
