package cutline.checker.rules;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import cutline.checker.record.Command;
import cutline.checker.record.Crash;
import cutline.checker.record.Drill;
import cutline.checker.record.Elsewhere;
import cutline.checker.record.History;
import cutline.checker.record.Key;
import cutline.checker.record.LateDelivery;
import cutline.checker.record.Leftovers;
import cutline.checker.record.Loss;
import cutline.checker.record.MemberCopy;
import cutline.checker.record.MemberGlance;
import cutline.checker.record.Names;
import cutline.checker.record.Operation;
import cutline.checker.record.Picture;
import cutline.checker.record.Restore;
import cutline.checker.record.Seen;
import cutline.checker.record.SideFiles;
import cutline.checker.record.State;
import cutline.checker.record.Times;
import cutline.checker.record.Validation;
import cutline.lab.judge.Contents;
import cutline.lab.judge.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;

/** After a restore the cluster is as at T, or as it was, or the restore has said that it is neither. */
record RestoreRules(History history, Verdict verdict) {
    private static final Pattern TTL = Pattern.compile("\"expireAfterSeconds\": \\{[^}]*}, ");

    /** What the cluster must hold, apart from the writes made meanwhile. It is known only for keys in {@code covers}. */
    private record Expected(
            State state, Predicate<Key> covers, @Nullable Snapshot judged) {
        static Expected of(Picture picture) {
            return new Expected(picture.mark().state(), picture.mark().covers(), picture.judged());
        }
    }

    void check() {
        for (Restore restore : history.all(Restore.class)) {
            Operation operation = restore.operation();
            if (operation.isDone()) {
                checkDone(restore);
            } else if (operation.changedNothing()) {
                checkAfter(restore, Expected.of(restore.before()), false);
            }
            if (operation.request().status() == Command.NO_DOCUMENT) {
                Map<Key, Seen> then = restore.target().mark().state().documents();
                verdict.require(
                        Promise.RESTORE,
                        !then.keySet().containsAll(restore.scope().documents()),
                        () -> "every document existed: " + restore);
            }
        }
        history.all(Leftovers.class).forEach(left -> verdict.requireNone(Promise.RESTORE, left.staging(), left));
        history.all(LateDelivery.class).forEach(this::checkLateDelivery);
        history.all(Elsewhere.class).forEach(this::checkElsewhere);
        history.all(Drill.class).forEach(this::checkDrill);
        history.all(MemberCopy.class).forEach(this::checkMember);
        history.all(MemberGlance.class).forEach(this::checkGlance);
        history.all(Validation.class)
                .forEach(check -> verdict.requireNone(
                        Promise.EVERY_MEMBER, check.errors(), check.member() + ", " + check.namespace()));
        history.all(SideFiles.class)
                .forEach(files -> verdict.requireNone(Promise.RESTORE, files.left(), "left behind"));
        history.all(Crash.class).forEach(crash -> verdict.require(Promise.EVERY_MEMBER, false, crash::toString));
    }

    private void checkDone(Restore restore) {
        boolean whole = restore.scope().isWhole();
        BsonTimestamp reported = Times.parse(restore.operation().outcome().text("time"));
        verdict.require(
                Promise.RESTORE, reported.equals(restore.target().mark().time()), () -> "another time: " + restore);
        checkAfter(restore, whole ? Expected.of(restore.target()) : afterPart(restore), whole);
        if (whole) {
            checkSwitchIsNotOffered(restore);
        }
        State undo = restore.undo();
        if (undo != null && whole) {
            verdict.requireNone(Promise.UNDO, new Meanwhile(restore).objectionsToUndo(undo), restore);
        }
    }

    /** In the switch the cluster was a mixture, so no span may reach from before it to after it. */
    private void checkSwitchIsNotOffered(Restore restore) {
        List<String> offers = history.answers("list").stream()
                .filter(list -> list.listsRestorable(
                        restore.before().mark().time(), restore.after().mark().time()))
                .map(Command::toString)
                .toList();
        verdict.requireNone(Promise.RESTORE, offers, "the switch is offered of " + restore);
    }

    /** The clients' record judges the documents, as one of their own writes may be late too. */
    private void checkLateDelivery(LateDelivery late) {
        Predicate<String> live = namespace -> !Names.isStaging(namespace);
        Snapshot before = Objects.requireNonNull(late.before().judged()).only(live);
        Snapshot after = Objects.requireNonNull(late.after().judged()).only(live);
        verdict.requireNone(
                Promise.LIVE_DATA,
                withoutDocuments(before, Names::isSteady).differencesTo(withoutDocuments(after, Names::isSteady)),
                late);
    }

    private void checkAfter(Restore restore, Expected expected, boolean switched) {
        Meanwhile meanwhile = new Meanwhile(restore);
        // Only a restore that is not done may leave staging, which is then judged as Leftovers.
        Predicate<String> due = namespace -> restore.operation().isDone() || !Names.isStaging(namespace);
        Predicate<Key> compared = expected.covers().and(meanwhile::leftAlone).and(key -> due.test(key.namespace()));
        List<String> differences = new ArrayList<>();
        if (expected.judged() != null) {
            Snapshot after = Objects.requireNonNull(restore.after().judged()).only(due);
            differences.addAll(withoutDocuments(expected.judged().only(due), meanwhile::wroteTo)
                    .differencesTo(withoutDocuments(after, meanwhile::wroteTo)));
        }
        differences.addAll(expected.state()
                .only(compared)
                .differencesTo(restore.after().mark().state().only(compared)));
        verdict.requireNone(Promise.RESTORE, differences, restore);
        verdict.requireNone(Promise.RESTORE, meanwhile.objections(expected.state(), switched), restore);
    }

    private static Expected afterPart(Restore restore) {
        String only = Objects.requireNonNull(restore.scope().only());
        String as = Objects.requireNonNull(restore.scope().as());
        List<Key> documents = restore.scope().documents();
        Predicate<Key> chosen = key -> documents.isEmpty() || documents.contains(key);
        Map<Key, Seen> state = new HashMap<>(restore.before()
                .mark()
                .state()
                .only(key -> !(key.namespace().equals(as) && chosen.test(key)))
                .documents());
        restore.target()
                .mark()
                .state()
                .only(chosen.and(key -> key.namespace().equals(only)))
                .documents()
                .forEach((key, seen) -> state.put(new Key(as, key.id()), seen));
        Snapshot before = Objects.requireNonNull(restore.before().judged());
        Snapshot source = restore.target().judged();
        Snapshot judged = source == null || !documents.isEmpty()
                ? before.with(as, Objects.requireNonNull(restore.after().judged()), as)
                : before.with(as, as.equals(only) ? source : withPlainTtlIndexes(source), only);
        return new Expected(new State(state, List.of()), _ -> true, judged);
    }

    /** Nothing in a copy under another name may expire before {@code resume-ttl}. */
    private static Snapshot withPlainTtlIndexes(Snapshot snapshot) {
        return snapshot.withFacts(facts -> Maps.transformEntries(
                facts,
                (name, fact) -> name.startsWith("index ") ? TTL.matcher(fact).replaceAll("") : fact));
    }

    /** Of a collection that clients wrote to meanwhile, the judge compares only the options, indexes and shard key. */
    private static Snapshot withoutDocuments(Snapshot snapshot, Predicate<String> written) {
        return new Snapshot(
                snapshot.time(),
                Map.copyOf(Maps.transformEntries(
                        snapshot.namespaces(),
                        (namespace, contents) -> written.test(namespace)
                                ? new Contents(contents.facts(), 0, 0, "", "", List.of())
                                : contents)));
    }

    private void checkElsewhere(Elsewhere restore) {
        Picture target = restore.target();
        List<String> differences = new ArrayList<>(Objects.requireNonNull(target.judged())
                .differencesTo(Objects.requireNonNull(restore.after().judged())));
        differences.addAll(
                target.mark().state().differencesTo(restore.after().mark().state()));
        verdict.require(Promise.STORE_ALONE, restore.operation().isDone(), restore::toString);
        verdict.requireNone(Promise.STORE_ALONE, differences, restore);
    }

    private void checkDrill(Drill drill) {
        verdict.require(
                Promise.RESTORE,
                !drill.ofDamaged().succeeded() && drill.ofRestored().succeeded(),
                drill::toString);
        // The result leaves its collections out if a fault keeps it from reading them.
        verdict.require(
                Promise.RESTORE,
                Stream.of(drill.restore(), drill.ofRestored())
                        .flatMap(command -> command.rows("collections").stream())
                        .allMatch(
                                collection -> collection.getNumber("documents").intValue() == drill.documents()),
                drill::toString);
        verdict.require(
                Promise.RESTORE,
                drill.list().rows("restores").stream()
                        .anyMatch(listed -> Command.text(listed, "id")
                                .equals(drill.restore().text("id"))),
                drill::toString);
    }

    /** The two reads may straddle the moment at which every disk went back. */
    private void checkGlance(MemberGlance glance) {
        verdict.require(
                Promise.EVERY_MEMBER,
                glance.answer().equals(glance.peersAnswer())
                        || history.all(Loss.class).stream()
                                .anyMatch(loss -> loss.kind() == Loss.Kind.OLD_DISKS
                                        && Duration.between(glance.asked(), loss.from())
                                                        .abs()
                                                        .toSeconds()
                                                < 5),
                glance::toString);
    }

    private void checkMember(MemberCopy copy) {
        List<String> differences = new ArrayList<>(
                copy.primary().state().differencesTo(copy.secondary().state()));
        Sets.symmetricDifference(copy.primary().catalog(), copy.secondary().catalog())
                .forEach(line -> differences.add("only one of them has " + line));
        verdict.requireNone(Promise.EVERY_MEMBER, differences, copy);
    }
}
