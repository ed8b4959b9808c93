package cutline.checker.rules;

import cutline.checker.record.AwaitedMember;
import cutline.checker.record.History;
import cutline.checker.record.Restore;
import cutline.checker.record.SharedBuild;
import cutline.checker.record.StoppedExpiry;

/** A restore by files leaves behind no member that it was told to wait for, and restarts none that would be harmed. Its members share their work. */
record SwapRules(History history, Verdict verdict) {
    void check() {
        history.all(AwaitedMember.class).forEach(this::checkAwaited);
        history.all(SharedBuild.class).forEach(this::checkShared);
        history.all(StoppedExpiry.class)
                .forEach(expiry -> verdict.require(Promise.EVERY_MEMBER, expiry.stayedStopped(), expiry::toString));
    }

    private void checkShared(SharedBuild build) {
        verdict.require(
                Promise.BUILD_TOGETHER,
                build.fromPeers().values().stream().anyMatch(bytes -> bytes > 0),
                () -> "nothing came from a peer: " + build);
    }

    private void checkAwaited(AwaitedMember member) {
        history.all(Restore.class).stream()
                .map(Restore::operation)
                .filter(restore -> restore.request().started().isAfter(member.from())
                        && restore.request().started().isBefore(member.until()))
                .forEach(restore -> verdict.require(
                        Promise.EVERY_MEMBER,
                        !restore.outcome().text("reason").contains(member.address() + " of "),
                        () -> member + " was left behind by " + restore));
    }
}
