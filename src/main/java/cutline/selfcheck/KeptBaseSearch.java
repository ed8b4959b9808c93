package cutline.selfcheck;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.KeptBackup;
import cutline.archive.Manifest;
import cutline.archive.Withdrawal;
import cutline.base.Clock;
import cutline.base.OldWording;
import cutline.run.RunRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Looks for lost objects in a group's bases of kept backups, and withdraws each backup that has one. Nothing can mend it, so
 * it asks for no image. Each method returns a line about each backup that was not withdrawn before.
 */
public record KeptBaseSearch(Archive archive, Group group, Clock clock) {

    private static final Duration BEFORE_LOOKING_AGAIN = Duration.ofSeconds(2);

    /** Lists the objects, and reads only the manifests. A {@link StorePass} reads the rest. */
    public List<String> missing() {
        return search(runs -> new ListedSlots(archive.store()).absent(runs));
    }

    /** Follows up objects that a reader has found missing or damaged. */
    public List<String> among(Set<String> objects) {
        return search(runs ->
                runs.stream().filter(run -> objects.contains(run.object())).toList());
    }

    private List<String> search(UnaryOperator<List<RunRef>> suspects) {
        List<String> news = new ArrayList<>();
        for (KeptBackup backup : archive.keptBackups().read().written()) {
            backup.baseOf(group)
                    .filter(base -> problemWith(base, suspects).isPresent() && !isWithdrawn(backup))
                    .flatMap(base -> {
                        clock.sleep(BEFORE_LOOKING_AGAIN);
                        return problemWith(base, suspects);
                    })
                    // It may have expired meanwhile.
                    .filter(_ ->
                            archive.keptBackups().read().backup(backup.id()).isPresent() && !isWithdrawn(backup))
                    .map(problem -> OldWording.IN_KEPT_BACKUP + backup.id() + " of " + group.name() + ", " + problem)
                    .ifPresent(reason -> {
                        archive.withdrawals()
                                .withdraw(new Withdrawal(
                                        backup.time().previous(),
                                        backup.time(),
                                        null,
                                        reason,
                                        clock.now(),
                                        null,
                                        Withdrawal.Ground.KEPT_BACKUP));
                        news.add(reason);
                    });
        }
        return news;
    }

    private Optional<String> problemWith(Base base, UnaryOperator<List<RunRef>> suspects) {
        return DamageSearch.problemWith(() -> suspects.apply(new Manifest(archive.store(), base.manifest()).runs())
                .forEach(run -> DamageSearch.read(archive.store(), run)));
    }

    private boolean isWithdrawn(KeptBackup backup) {
        return archive.withdrawals().read().stream()
                .anyMatch(each -> each.cause() == null && each.only() == null && each.contains(backup.time()));
    }
}
