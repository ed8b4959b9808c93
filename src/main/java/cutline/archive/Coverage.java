package cutline.archive;

import com.google.common.collect.Range;
import cutline.base.ClusterTime;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The times for which one group has both an image and a log. */
public record Coverage(Group group, List<Epoch> epochs, List<Base> bases) {
    public Optional<Epoch> epochAt(ClusterTime time) {
        return epochs.stream()
                .filter(epoch -> !time.isBefore(epoch.start()) && !time.isAfter(epoch.settled()))
                .findAny();
    }

    /** The newest base from which the log leads to {@code time}. Of two with one time it is the later in the list. */
    public Optional<Base> baseFor(ClusterTime time) {
        return epochAt(time)
                .flatMap(epoch -> basesIn(epoch).stream()
                        .filter(base -> !base.time().isAfter(time))
                        .reduce((best, next) -> next.time().isBefore(best.time()) ? best : next));
    }

    public List<Base> basesIn(Epoch epoch) {
        return bases.stream()
                .filter(base -> base.epoch() == epoch.number() && !base.from().isBefore(epoch.start()))
                .toList();
    }

    /** Whether {@code time} is covered, or will be as soon as the log has caught up. */
    public boolean willCover(ClusterTime time) {
        return baseFor(time).isPresent()
                || epochs.stream()
                        .filter(Epoch::isOpen)
                        .flatMap(epoch -> basesIn(epoch).stream())
                        .anyMatch(base -> !base.time().isAfter(time));
    }

    Optional<Range<ClusterTime>> timesIn(Epoch epoch) {
        return basesIn(epoch).stream()
                .map(Base::time)
                .filter(time -> !time.isAfter(epoch.settled()))
                .min(Comparator.naturalOrder())
                .map(first -> Range.closedOpen(first, epoch.settled().next()));
    }
}
