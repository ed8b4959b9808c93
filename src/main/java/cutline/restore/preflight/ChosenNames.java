package cutline.restore.preflight;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import cutline.base.Refused;
import cutline.past.Name;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.NamePatterns;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.UndoPoint;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** A mistyped name or time must not be taken for an order to drop something. An undo may mean just that. */
public final class ChosenNames {
    private ChosenNames() {}

    public static void requireExisted(DesiredState desired, Optional<UndoPoint> undo) {
        Scope scope = desired.scope();
        Set<String> names = new HashSet<>();
        for (Name name : Iterables.concat(
                Lists.transform(desired.collections(), Planned::name),
                desired.views().keySet(),
                desired.scripts().keySet())) {
            names.addAll(List.of(name.db(), name.visible().toString()));
        }
        Optional<Scope> undone = undo.filter(
                        point -> scope.as() == null && point.ids().isEmpty())
                .map(UndoPoint::scope);
        String time = desired.past().time().describe();
        for (String name : scope.named()) {
            if (!names.contains(Objects.requireNonNullElse(scope.as(), name))
                    && undone.filter(earlier -> earlier.includes(new Scope(List.of(name), null)))
                            .isEmpty()) {
                throw new Refused(name + " did not exist at " + time
                        + (name.contains(",") ? "; for several names, repeat --only" : ""));
            }
        }
        undone.ifPresent(earlier -> names.addAll(earlier.replaced()));
        for (String pattern : scope.choice() == null
                ? List.<String>of()
                : scope.choice().only().patterns()) {
            if (names.stream().noneMatch(name -> NamePatterns.chooses(pattern, name))) {
                throw new Refused("--only '" + pattern + "' matches nothing that can be restored to " + time);
            }
        }
    }
}
