package cutline.checker.rules;

import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.ShardProofs;

/** {@code cutline drill}. */
record DrillRules(History history, Verdict verdict) {
    void check() {
        history.all(ShardProofs.class).forEach(this::check);
    }

    private void check(ShardProofs proofs) {
        for (Command drill : proofs.drills()) {
            verdict.require(Promise.DRILL, drill.succeeded(), drill::toString);
            verdict.require(
                    Promise.INTERFACE,
                    proofs.status().rows("drills").stream()
                            .anyMatch(row -> Command.text(row, "shard").equals(drill.text("shard"))
                                    && Command.text(row, "time").equals(drill.text("time"))
                                    && row.getBoolean("equal").getValue() == drill.succeeded()),
                    () -> proofs.status() + " does not show " + drill);
        }
        verdict.require(
                Promise.DRILL,
                sum(proofs, "documents") == proofs.documents() && sum(proofs, "bytes") == proofs.bytes(),
                () -> "the shards together are not what a client read: " + proofs);
        verdict.require(Promise.DRILL, !proofs.leftBehind(), () -> "something was left in --dir: " + proofs);
    }

    private static long sum(ShardProofs proofs, String field) {
        return proofs.drills().stream()
                .mapToLong(drill -> drill.json().getNumber(field).longValue())
                .sum();
    }
}
