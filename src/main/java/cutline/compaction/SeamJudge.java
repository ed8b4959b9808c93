package cutline.compaction;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.Seam;
import cutline.past.SeamComparison;
import cutline.run.RunReader;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compares each new copy of a group with what the log gives, and stores the verdict, so that readers need not. */
public final class SeamJudge {
    private final Archive archive;
    private final Group group;
    private final LayersWriter writer;
    private final RunReader reader;
    private @Nullable SeamComparison comparison;

    public SeamJudge(Archive archive, Group group, LayersWriter writer) {
        this.archive = archive;
        this.group = group;
        this.writer = writer;
        this.reader = new RunReader(archive.store());
    }

    /** Compares one piece of the newest seam that has no verdict. False if there is none. */
    public boolean step() {
        LedgerState ledger = archive.contents();
        GroupView view = archive.group(group, ledger);
        Optional<Seam> due = view.seams().reversed().stream()
                .filter(seam -> seam.time().isAfter(ledger.floor())
                        && writer.state().verdictOn(seam).isEmpty())
                .filter(seam -> archive.withdrawals().read().stream()
                        .noneMatch(each -> each.damages(seam.before(), view) || each.damages(seam.after(), view)))
                .findFirst();
        if (due.isEmpty()) {
            comparison = null;
            return false;
        }
        Seam seam = due.get();
        if (comparison == null || !comparison.seam().id().equals(seam.id())) {
            comparison = new SeamComparison(reader, view, seam, null);
        }
        comparison.step(view, seam);
        if (comparison.isDone()) {
            Seam.Verdict verdict = Seam.Verdict.of(seam.id(), comparison.differing());
            comparison = null;
            writer.commit(state -> state.withVerdict(verdict, view.seams()), List.of());
        }
        return true;
    }
}
