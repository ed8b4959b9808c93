package cutline.past;

import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.run.RunReader;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Where the groups' states for one time come from. */
interface GroupStates {
    GroupAt at(Group group);

    /** Of the image that its state rests on, before compression. 0 if that is unknown. */
    default long imageBytes(Group group) {
        return 0;
    }

    /** See {@link GroupView#sourcesOfMetadataAt}. */
    default Optional<GroupAt> withSameMetadata(Group group) {
        return Optional.empty();
    }

    /** The group a second later, or as far as its log goes by then. Empty for a kept backup, which has no log. */
    default Optional<GroupAt> momentLater(Group group) {
        return Optional.empty();
    }

    /** See {@link GroupAt#holding}. Empty if the store no longer leads from {@code since} to the time. */
    default Optional<GroupAt> holding(Group group, ClusterTime since) {
        return Optional.empty();
    }

    /** The same from the earliest time after {@code since} that the store does lead from, as for a shard that joined later. */
    default GroupAt holdingAsFarAsStored(Group group, ClusterTime since) {
        return holdingFromEachBase(group, since).findFirst().orElseGet(() -> at(group));
    }

    /** That one, and then one on each later base. */
    default Stream<GroupAt> holdingFromEachBase(Group group, ClusterTime since) {
        return holding(group, since).stream();
    }

    /** @param mayHoldSince whether the history from that time on may be used */
    record Stored(
            ClusterTime time, Function<Group, GroupView> views, RunReader reader, Predicate<ClusterTime> mayHoldSince)
            implements GroupStates {
        @Override
        public GroupAt at(Group group) {
            return new GroupAt(reader, views.apply(group).sourcesAt(time));
        }

        @Override
        public long imageBytes(Group group) {
            GroupView view = views.apply(group);
            return view.keptBaseAt(time)
                    .or(() -> view.coverage().baseFor(time))
                    .map(Base::rawBytes)
                    .orElse(0L);
        }

        @Override
        public Optional<GroupAt> withSameMetadata(Group group) {
            return views.apply(group).sourcesOfMetadataAt(time).map(earlier -> new GroupAt(reader, earlier));
        }

        @Override
        public Optional<GroupAt> momentLater(Group group) {
            return views.apply(group).sourcesJustAfter(time).map(later -> new GroupAt(reader, later));
        }

        /** A base from after {@code since} may lack what was dropped, so this starts from the one before. */
        @Override
        public Optional<GroupAt> holding(Group group, ClusterTime since) {
            GroupView view = views.apply(group);
            if (view.keptBaseAt(time).isPresent()) {
                return UnfinishedDrops.holding(reader, view.sourcesAt(time), since)
                        .filter(_ -> mayHoldSince.test(since));
            }
            return view.coverage()
                    .baseFor(since)
                    .filter(base -> view.isLogWhole(base.from(), time) && mayHoldSince.test(since))
                    .map(base -> GroupAt.holding(reader, view.sources(base, time), since));
        }

        @Override
        public Stream<GroupAt> holdingFromEachBase(Group group, ClusterTime since) {
            Stream<ClusterTime> laterBases = views.apply(group).bases().stream()
                    .map(Base::time)
                    .filter(start -> start.isAfter(since) && !start.isAfter(time));
            return Stream.concat(Stream.of(since), laterBases).flatMap(start -> holding(group, start).stream());
        }
    }
}
