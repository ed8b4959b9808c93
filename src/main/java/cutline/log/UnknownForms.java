package cutline.log;

import cutline.archive.BadHistory;
import cutline.archive.Group;
import cutline.archive.Withdrawal;
import cutline.archive.Withdrawals;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.fold.CatalogEntry;
import cutline.job.HeldLease;
import cutline.oplog.ExcludedCollections;
import cutline.oplog.Unsupported;
import cutline.run.Key;
import cutline.run.Version;
import java.util.Optional;

/**
 * Keeps a collection that is created in an {@linkplain Unsupported#unknownForm unknown form} from being restored. Its entry is
 * marked as an excluded one is, so no reader takes its documents under any later name. Unless the operator has excluded it,
 * it is withdrawn too: a restore must not leave it out unasked.
 */
record UnknownForms(
        Withdrawals withdrawals, Group group, ExcludedCollections excluded, HeldLease heldLease, Clock clock) {
    private static final Key IN_CATALOG = Key.first(Key.CATALOG);

    /** What to store for {@code version}. Any withdrawal is stored by then. */
    Version mark(Version version) {
        boolean isWhole = version.kind() == Version.Kind.INSERT || version.kind() == Version.Kind.REPLACE;
        if (!isWhole || !version.key().sameCollection(IN_CATALOG)) {
            return version;
        }
        CatalogEntry created = CatalogEntry.fromBytes(version.body());
        Optional<String> form = Unsupported.unknownForm(created);
        if (form.isEmpty()) {
            return version;
        }
        if (!excluded.contains(created.namespace(), created::uuid, version.time())) {
            withdraw(Withdrawal.visible(created.namespace()), form.get(), version.time());
        }
        return new Version(
                version.key(),
                version.time(),
                version.ordinal(),
                version.kind(),
                created.markedExcluded().toBytes());
    }

    private void withdraw(String namespace, String form, ClusterTime created) {
        String reason = "in " + group.name() + ", " + namespace + " is not backed up: " + form;
        BadHistory bad = new BadHistory(group.id(), BadHistory.Kind.WRONG, created.previous(), created);
        if (withdrawals.report(bad, namespace, reason, clock.now())) {
            heldLease.post(reason);
        }
    }
}
