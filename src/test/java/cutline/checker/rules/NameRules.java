package cutline.checker.rules;

import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.NamedBackup;
import cutline.checker.record.Names;
import cutline.checker.record.State;
import cutline.checker.record.Times;

/** Labels, {@code describe} and a protected cluster. */
record NameRules(History history, Verdict verdict) {
    void check() {
        history.all(NamedBackup.class).forEach(this::check);
    }

    private void check(NamedBackup named) {
        State parcels =
                named.picture().mark().state().only(key -> key.namespace().equals(Names.PARCELS));
        verdict.require(
                Promise.EXACT_TIME,
                named.described()
                                .text("time")
                                .equals(Times.spell(named.picture().mark().time()))
                        && named.described().rows("collections").stream()
                                .filter(row -> Command.text(row, "name").equals(Names.PARCELS))
                                .anyMatch(row -> row.getBoolean("estimated").getValue()
                                        || row.getNumber("documents").intValue()
                                                == parcels.documents().size()
                                                        + parcels.twice().size()),
                () -> named.described() + " is not " + named.picture() + ", whose parcels are " + parcels);
        verdict.require(
                Promise.KEPT,
                named.listed().rows("backups").stream()
                        .anyMatch(row ->
                                Command.text(row, "id").equals(named.picture().backup())
                                        && row.containsKey("keptUntil")),
                () -> named.listed() + " does not keep " + named.picture().backup());
        verdict.require(
                Promise.INTERFACE,
                named.unconfirmed().text("reason").contains("--confirm"),
                () -> named.unconfirmed() + " was not refused for want of the cluster's name");
    }
}
