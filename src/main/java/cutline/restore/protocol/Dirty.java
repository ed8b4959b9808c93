package cutline.restore.protocol;

import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A restore began to change {@code scope}, and none has finished it since.
 *
 * @param blocked whether user writes stay blocked until one does
 * @param switchedTo the times of the restores that failed while they renamed and dropped collections
 * @param users whether it restores accounts too; null if release 0.2.1 wrote this, and its request is gone
 */
public record Dirty(
        String operation,
        Scope scope,
        boolean blocked,
        List<ClusterTime> switchedTo,
        @Nullable Boolean users) {
    /** Refuses a restore that would clear the mark without replacing all that it stands for. */
    public void requireRepairedBy(Request request) {
        boolean replacesAll = request.scope().as() == null
                && request.method() != Request.Method.DOCUMENTS
                && request.scope().includes(scope)
                && !request.scope().sparesPartOf(scope)
                && (request.users() || !mayCoverAccounts());
        if (!replacesAll) {
            throw new Refused(describe() + "; restore at least that first, or run 'cutline accept-dirty'");
        }
        if (request.method() == Request.Method.REWIND) {
            requireRewindableTo(request.time());
        }
    }

    /** A drop that was sent for another time may still arrive, and could remove a collection that a rewind has kept. */
    public void requireRewindableTo(ClusterTime time) {
        if (!switchedTo.stream().allMatch(time::equals)) {
            throw new Refused("a rewind is not possible: a restore to another time failed while it was dropping"
                    + " collections; run that one again, or use --method load");
        }
    }

    Dirty switchingTo(ClusterTime time) {
        return new Dirty(
                operation,
                scope,
                blocked,
                Stream.concat(switchedTo.stream(), Stream.of(time)).distinct().toList(),
                users);
    }

    /** Fills in what release 0.2.1 left out, if {@code restore} is the one that made this mark. */
    Dirty completedFrom(String restore, Request request) {
        return users == null && operation.equals(restore)
                ? new Dirty(operation, scope, blocked, switchedTo, request.users())
                : this;
    }

    private boolean mayCoverAccounts() {
        return users == null || users;
    }

    public String describe() {
        String accounts = users == null ? ", perhaps with --users," : users ? ", with --users," : "";
        return "restore " + operation + " has changed part of " + scope + accounts
                + " and has not finished"
                + (blocked ? "; user writes stay blocked and backups are refused" : "; backups are refused")
                + " until a restore of it succeeds";
    }
}
