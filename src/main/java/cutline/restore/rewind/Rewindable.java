package cutline.restore.rewind;

import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Span;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.diff.ClusterAtHorizon;
import cutline.past.ClusterAt;
import cutline.past.Seams;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Request;
import cutline.run.RunReader;

/** Tells whether a restore can take the rewind route at all. */
public final class Rewindable {
    private Rewindable() {}

    /** The cluster as far as its log reaches. Refuses, with the reason, what only a load can do. */
    public static ClusterAtHorizon check(Request request, ArchiveView source, DesiredState desired) {
        if (request.from() != null) {
            throw cannot("--from reads a store that does not log this cluster");
        }
        if (request.scope().as() != null) {
            throw cannot("--as makes a new collection");
        }
        if (request.time().isBefore(source.ledger().floor())) {
            // Its log may still be there, but what copies have found since, and the withdrawals, are forgotten.
            throw cannot("the log since a kept backup is not kept");
        }
        ArchiveView view = source.asLogged().ignoringWithdrawals();
        for (Withdrawal withdrawn : view.withdrawn()) {
            if (withdrawn.through().isAfter(request.time()) && request.scope().reads(withdrawn)) {
                throw cannot("it would rely on the log of times that are withdrawn for " + withdrawn.scope());
            }
        }
        ClusterAtHorizon present =
                ClusterAtHorizon.at(view.window().spans().getLast().to(), view, new RunReader(view.store()));
        present.cluster().reusingCatalogsOf(desired.past());
        requireWholeLog(present, desired.past());
        requireTrustedLog(present, desired.past());
        for (String shard : desired.placement().targets()) {
            if (present.cluster().groups().stream().noneMatch(group -> isLogged(view, group, shard))) {
                throw cannot("shard " + shard + " has no image and log yet");
            }
        }
        return present;
    }

    static void requireWholeLog(ClusterAtHorizon present, ClusterAt past) {
        present.groupWithGapSince(past).ifPresent(group -> {
            throw cannot("the log of " + group.name() + " has a gap since then");
        });
    }

    /** A rewind visits only what the log names, so it would miss whatever a copy has found besides. */
    private static void requireTrustedLog(ClusterAtHorizon present, ClusterAt past) {
        for (GroupView group : present.view().groups()) {
            if (present.cluster().groups().contains(group.group())) {
                present.view().awaitingImage(group).stream()
                        .filter(found -> found.after().equals(ClusterTime.MAX))
                        .findAny()
                        .ifPresent(found -> {
                            throw cannot(group.group().name() + " needs a new image first: " + found.reason());
                        });
            }
        }
        new Seams(present.view(), present.reader())
                .aboutAny(new Span(past.time(), present.horizon()))
                .ifPresent(doubt -> {
                    throw cannot(doubt.reason());
                });
    }

    static Refused cannot(String reason) {
        return new Refused("a rewind is not possible: " + reason);
    }

    private static boolean isLogged(ArchiveView view, Group group, String shard) {
        return group.shard().equals(shard)
                && view.group(group.id()).orElseThrow().coverage().willCover(ClusterTime.MAX);
    }
}
