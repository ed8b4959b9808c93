package cutline.owner;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.KeptList;
import cutline.chain.Sequence;
import cutline.control.BackupRules;
import cutline.control.ClusterErasures;
import cutline.control.Control;
import cutline.control.EarlierStores;
import cutline.control.Goals;
import cutline.control.MoveLock;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.StoreApproval;
import cutline.oplog.ExcludedNames;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * One try at saving the settings, and so at moving the cluster if they name another store. Its command may be killed or paused
 * at any point. So the store is given all that the cluster has decided, and the one that is left is noted, before the settings
 * change. That is one compare-and-set, and a {@link MoveLock} keeps operations from starting until then.
 */
public final class StoreMove {
    /** How long the agents may go on logging to a store that has been left. */
    private static final Duration LOG_FOLLOWS_WITHIN = Duration.ofSeconds(15);

    private final Tables tables;
    private final Control control;
    private final Optional<Row<Settings>> current;
    private final Optional<StoreAddress> from;
    private final StoreAddress to;
    private final Archive archive;
    private final Sequence.Numbered<ExcludedNames> stored;
    private final Optional<Row<BackupRules>> rulesRow;
    private final Goals oldGoals;
    private final boolean leaves;

    /** The cluster's side. */
    public record Tables(Control control, ClusterErasures erasures, StoreApproval approval, MoveLock lock) {}

    /**
     * @param namesExclusions whether the operator has excluded or included anything, even if that changes nothing
     * @param kept changes the store's keep policy, and may run more than once
     */
    public record Wanted(
            Settings settings,
            BackupRules rules,
            boolean namesExclusions,
            Goals goals,
            UnaryOperator<KeptList> kept,
            Instant at) {}

    /**
     * It is refused if it would leave a store in which an operation is running.
     *
     * @param current the settings, read before anything else
     */
    public StoreMove(Tables tables, Optional<Row<Settings>> current, StoreAddress to, Archive archive, Group leading) {
        this.tables = tables;
        this.control = tables.control();
        this.current = current;
        this.from = current.map(row -> row.value().store());
        this.to = to;
        this.archive = archive;
        this.leaves = from.filter(old -> !old.equals(to) && !isSameStoreAs(old)).isPresent();
        if (leaves) {
            tables.lock().requireIdle();
        }
        new CopyFence(archive.store()).finishLastRun();
        archive.ledger().register(leading);
        this.stored = archive.exclusions().last();
        this.rulesRow = control.ruleRows().get(Rows.ONLY);
        this.oldGoals = Goals.of(control);
    }

    /** Whether the cluster keeps the store that it has, if perhaps at another endpoint. */
    public boolean stays() {
        return from.isPresent() && !leaves;
    }

    /** As the cluster has them. */
    public BackupRules oldRules() {
        return rulesRow.map(Row::value).orElse(BackupRules.NONE);
    }

    public Goals oldGoals() {
        return oldGoals;
    }

    /** The same, with the keep policy and the exclusions of whichever side decided last. {@code kept} is the store's. */
    public BackupRules latestRules(KeptList kept) {
        StoreRecords records = new StoreRecords(control, archive);
        // In a copy, or a bucket that was put back, the cluster's word is the later one.
        boolean isBehind = from.isPresent() && (changesAddress() || records.isStoreBehind());
        boolean isAsLeft = changesAddress()
                && new EarlierStores(control)
                        .leftAt(to)
                        .filter(time -> !records.logGoesBeyond(time.plus(LOG_FOLLOWS_WITHIN)))
                        .isPresent();
        boolean goesByCluster =
                isAsLeft || ((isBehind || stored.value().version() == 0) && !records.hasLaterExclusions());
        return oldRules()
                .storing(
                        isBehind || kept.equals(KeptList.EMPTY)
                                ? kept.agreedPolicy().max(oldRules().keep())
                                : kept.agreedPolicy(),
                        goesByCluster ? oldRules().excluded() : stored.value().names());
    }

    /**
     * Returns the store's kept backups. Empty if the settings have changed meanwhile, which calls for another try.
     *
     * @param claim marks the store as this cluster's, or refuses
     * @param approves whether the operator has named the store
     */
    public Optional<KeptList> commit(Wanted wanted, Runnable claim, boolean approves) {
        if (leaves) {
            tables.lock().hold();
        }
        // From here on no try that began earlier can succeed, and what this one has read is no older than the last that
        // did.
        Optional<Row<Settings>> turn = current.flatMap(row -> control.settings().replace(row, row.value()));
        if (current.isPresent() && turn.isEmpty()) {
            return Optional.empty();
        }
        claim.run();
        new CopyFence(archive.store()).takeOver();
        if (!archive.exclusions().replace(stored, wanted.rules().excluded())) {
            return Optional.empty();
        }
        KeptList kept = prepareStore(wanted);
        if (leaves) {
            new EarlierStores(control).noteLeaving(from.orElseThrow());
        }
        if (approves) {
            tables.approval().approve(to, from.orElse(null));
        }
        if (!wanted.goals().equals(oldGoals)) {
            wanted.goals().save(control);
        }
        if (!saveRules(wanted)
                || control.settings()
                        .writeOver(turn, Rows.ONLY, wanted.settings())
                        .isEmpty()) {
            return Optional.empty();
        }
        if (changesAddress()) {
            tables.approval().settleOn(to);
        }
        return Optional.of(kept);
    }

    /** An outdated try, or an agent that found the store behind, may be about to write older exclusions to either side. */
    private boolean saveRules(Wanted wanted) {
        BackupRules rules = wanted.rules();
        if (!wanted.namesExclusions() && rules.equals(oldRules())) {
            return true;
        }
        return control.ruleRows().writeOver(rulesRow, Rows.ONLY, rules).isPresent()
                && (!wanted.namesExclusions() || archive.exclusions().reaffirm(rules.excluded()));
    }

    private KeptList prepareStore(Wanted wanted) {
        new StoreIds(control).choose(to, archive.store());
        KeptList kept = archive.keptBackups().update(wanted.kept());
        new StoreRecords(control, archive).adoptSettings();
        new StoredSettings(archive).note(wanted.settings(), wanted.rules(), wanted.goals());
        if (changesAddress()) {
            new Decisions(control, tables.erasures())
                    .join(archive, archive.ledger().read().groups(), wanted.at());
        }
        return kept;
    }

    private boolean changesAddress() {
        return !from.equals(Optional.of(to));
    }

    /** Another tool copies the id too, and such a copy may then have been kept up by {@code copy}. */
    private boolean isSameStoreAs(StoreAddress old) {
        return old.isSameFolder(to)
                && new StoreIds(control).wasMetAt(old, archive.store())
                && !new CopyFence(archive.store()).isCopy();
    }
}
