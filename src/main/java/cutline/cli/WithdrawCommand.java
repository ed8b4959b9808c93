package cutline.cli;

import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.OldWording;
import cutline.base.Refused;
import cutline.cli.input.Converters;
import cutline.cli.input.Times;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.owner.StoreRecords;
import cutline.past.ClusterAt;
import cutline.past.Name;
import cutline.past.Reading;
import cutline.store.ObjectStore;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "withdraw",
        description = "Take times that are known to be wrong out of the restorable window, or put them back.",
        footer = {
            "%nNothing is deleted. 'cutline list' shows what is withdrawn.",
            "%nExamples:",
            "  cutline withdraw --since 2027-01-05T14:03:07Z --until 2027-01-05T15:00:00Z",
            "  cutline withdraw --since 1799157787,4 --only tollmere.shipments --reverse --yes"
        })
final class WithdrawCommand implements Runnable {
    @Option(names = "--since", paramLabel = "T", required = true, description = "The last time that is left alone.")
    ClusterTime since = ClusterTime.MIN;

    @Option(
            names = "--until",
            paramLabel = "T",
            converter = Converters.Until.class,
            description = "The last time included. Default: the newest stored.")
    @Nullable
    ClusterTime until;

    @Option(names = "--only", paramLabel = "DB[.COLL]", description = "Only for this; the rest can still be read.")
    @Nullable
    String only;

    @Option(names = "--reverse", description = "Put withdrawn times back, whoever withdrew them.")
    boolean reverse;

    @Option(names = "--yes", description = "Do not ask.")
    boolean yes;

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    @Override
    public void run() {
        TypedName typed = only == null ? null : new TypedName("--only", only);
        try (ObjectStore opened = store.openToChange()) {
            Archive archive = new Archive(opened);
            if (until != null) {
                until = until.equals(Times.LATEST) ? null : TypedTime.settle(archive, until, output);
            }
            since = TypedTime.settle(archive, since, output);
            ArchiveView stored = archive.view().ignoringWithdrawals();
            ClusterTime last = until != null ? until : Reading.newest(stored);
            String scope = typed == null ? null : typed.among(() -> TypedName.namesAt(stored, List.of(since, last)));
            if (!last.isAfter(since)) {
                throw new WrongUsage("--since must be before " + (until == null ? last.describe() : "--until"));
            }

            Withdrawal asked = new Withdrawal(
                    since,
                    last,
                    scope,
                    OldWording.BY_OPERATOR + store.user(),
                    Instant.now().truncatedTo(ChronoUnit.SECONDS),
                    null,
                    Withdrawal.Ground.OPERATOR);
            String what = "%s, for %s".formatted(Times.wholeSeconds(asked.span()), asked.scope());
            if (reverse) {
                requireReversible(
                        asked,
                        stored,
                        inCluster(archive, StoreRecords::withdrawalsInCluster).orElse(List.of()));
                confirm("This offers for restores again, although they were withdrawn as wrong: " + what + ".");
                archive.withdrawals().reverse(since, last, scope);
                Optional<Withdrawal> _ = inCluster(archive, records -> {
                    records.reverse(asked);
                    return asked;
                });
            } else {
                requireWithdrawable(asked, stored);
                confirm("This withdraws " + what + ". It deletes nothing, and --reverse undoes it.");
                archive.withdrawals().withdraw(asked);
            }
            report(archive.view(), (reverse ? "Put back " : "Withdrew ") + what);
        }
    }

    private void confirm(String plan) {
        if (!yes) {
            Consent.require(output, plan);
        }
    }

    private void report(ArchiveView view, String done) {
        store.tellCluster(view.store());
        store.post("withdraw", done);
        List<Span> spans = view.restorable();
        output.result(
                Json.object("withdrawn", ListCommand.json(view.withdrawn()), "restorable", StatusJson.spans(spans)),
                done + ".\nRestorable: " + Times.wholeSeconds(spans));
    }

    /** Empty if {@code --from} names the store, and no cluster answers. */
    private <T> Optional<T> inCluster(Archive archive, Function<StoreRecords, T> action) {
        try {
            return Optional.of(
                    store.cluster().read(cluster -> action.apply(new StoreRecords(cluster.control(), archive))));
        } catch (MongoException | WrongUsage noCluster) {
            if (store.from().isEmpty()) {
                throw noCluster;
            }
            return Optional.empty();
        }
    }

    private static void requireReversible(Withdrawal asked, ArchiveView stored, List<Withdrawal> inCluster) {
        // Only a store can tell how far a finding reaches beyond that.
        Stream<Withdrawal> others =
                inCluster.stream().map(each -> each.limitedTo(ClusterTime.MIN, each.lastKnownBad()));
        List<Withdrawal> overlapping = Stream.concat(stored.withdrawn().stream(), others)
                .filter(each -> !each.limitedTo(asked.after(), asked.through()).isEmpty())
                .toList();
        if (overlapping.stream().noneMatch(each -> each.liesIn(asked.only()))) {
            throw new Refused(
                    overlapping.isEmpty()
                            ? "none of those times is withdrawn; 'cutline list' shows those that are"
                            : "those times are withdrawn for "
                                    + overlapping.getFirst().scope() + ", not for " + asked.scope() + " alone");
        }
    }

    private static void requireWithdrawable(Withdrawal asked, ArchiveView stored) {
        ClusterTime newest = Reading.newest(stored);
        if (asked.through().isAfter(newest)) {
            throw new Refused("the store ends at " + newest.describe() + "; leave out --until to withdraw up to there");
        }
        List<Span> kept = stored.restorable().stream()
                .map(span -> asked.limitedTo(span.from().previous(), span.to()))
                .filter(part -> !part.isEmpty())
                .map(Withdrawal::span)
                .toList();
        if (kept.isEmpty()) {
            throw new Refused("none of those times is stored; 'cutline list' shows those that are");
        }
        // A mistyped name would leave the wrong times on offer.
        String name = asked.only();
        if (name != null
                && Stream.of(kept.getFirst().from(), kept.getLast().to())
                        .flatMap(time -> namesAt(ClusterAt.of(stored, time)))
                        .noneMatch(existing -> asked.concerns(List.of(existing)))) {
            throw new Refused("there was nothing named " + name + " at either end of those times");
        }
    }

    private static Stream<String> namesAt(ClusterAt cluster) {
        return cluster.names().stream().map(Name::toString);
    }
}
