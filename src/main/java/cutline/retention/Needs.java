package cutline.retention;

import cutline.archive.Base;
import cutline.archive.Coverage;
import cutline.archive.Epoch;
import cutline.archive.GroupView;
import cutline.archive.Layers;
import cutline.base.ClusterTime;
import java.util.ArrayList;
import java.util.List;

/**
 * What one group must keep so that no time from the floor on is lost.
 *
 * @param logAfter changes up to this time are in every base that is kept, or in any that a running backup will add
 */
public record Needs(List<Base> bases, List<Base> unneededBases, ClusterTime logAfter) {
    public static Needs of(GroupView group, ClusterTime floor) {
        Coverage coverage = group.requireSound().coverage();
        if (group.seemsToLackItsLog()) {
            return new Needs(group.storedBases(), List.of(), ClusterTime.MIN);
        }
        List<Base> needed = new ArrayList<>();
        for (Epoch epoch : coverage.epochs()) {
            for (Base base : coverage.basesIn(epoch)) {
                ClusterTime firstUse = base.time().max(floor);
                boolean chosen = coverage.baseFor(firstUse).filter(base::equals).isPresent();
                boolean awaitsItsLog = epoch.isOpen() && base.time().isAfter(epoch.settled());
                if (chosen || awaitsItsLog) {
                    needed.add(base);
                }
            }
        }
        // Until a base has been folded from such a copy, nothing shows that it can be read.
        List<Base> standIns = group.overruledStandIns().stream()
                .filter(base -> coverage.baseFor(base.time())
                        .filter(serving -> needed.contains(serving) && !group.isCompacted(serving))
                        .isPresent())
                .toList();
        List<Base> unneeded = group.storedBases().stream()
                .filter(base -> !needed.contains(base) && !standIns.contains(base))
                .toList();
        return new Needs(needed, unneeded, needed.stream().map(Base::from).reduce(floor, ClusterTime::min));
    }

    public Layers trim(Layers layers) {
        return layers.expiring(unneededBases, logAfter);
    }
}
