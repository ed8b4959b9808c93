package cutline.restore.protocol;

import com.google.common.collect.Maps;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import java.util.Optional;
import java.util.Set;

/** What the target's logs have yet to store. A partial restore need not wait for that if none of it is about its scope. */
public record Backlog(Target target, Request request) {
    /** The newest time that {@code own} offers, if it is before {@code limit} and the scope has not changed since. */
    public Optional<ClusterTime> standInForThePresent(ArchiveView own, ClusterTime limit) {
        Scope scope = request.scope();
        if (scope.whole() || request.users()) {
            return Optional.empty();
        }
        return own.window().spans().reversed().stream()
                .findFirst()
                .map(Span::to)
                .filter(limit::isAfter)
                // What is withdrawn or mixed since may be so because the log is not the whole truth.
                .filter(newest -> own.withdrawn().stream()
                                .noneMatch(each -> each.through().isAfter(newest))
                        && own.ledger().dirty().stream()
                                .noneMatch(span -> span.until().isAfter(newest)))
                .filter(newest -> isUnchangedSince(newest, scope));
    }

    private boolean isUnchangedSince(ClusterTime time, Scope scope) {
        // A primary that has been replaced shows none of its successor's writes.
        target.awaitMajority();
        return target.isUnchangedSince(
                time,
                scope,
                Set.copyOf(Maps.filterKeys(
                                target.collections(scope::touches), name -> name.ordinary() && scope.covers(name))
                        .values()));
    }
}
