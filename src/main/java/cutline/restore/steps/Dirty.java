package cutline.restore.steps;

import cutline.base.Refused;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;

/**
 * A restore began to change {@code scope}, and none has finished it since.
 *
 * @param blocked whether user writes stay blocked until one does
 */
public record Dirty(String operation, Scope scope, boolean blocked) {
    /** Refuses a restore that would clear the mark without replacing all that it stands for. */
    public void requireRepairedBy(Request request) {
        if (!request.scope().includes(scope) || request.method() == Request.Method.DOCUMENTS) {
            throw new Refused(describe() + "; restore at least that first");
        }
    }

    public String describe() {
        return "restore " + operation + " has changed part of " + scope + " and has not finished"
                + (blocked ? "; user writes stay blocked and backups are refused" : "; backups are refused")
                + " until a restore of it succeeds";
    }
}
