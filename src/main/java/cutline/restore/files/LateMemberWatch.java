package cutline.restore.files;

import com.google.common.collect.Comparators;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.control.Control;
import cutline.control.LateMember;
import cutline.control.LateMember.Step;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.filebuild.BuildRequest;
import cutline.mongo.OplogSize;
import cutline.mongo.Server;
import cutline.restore.protocol.FilesRowIds;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Stops waiting for a group's late members that are back or cannot come back with their files, and frees what was kept for those that are
 * over. Any of the group's agents may do it at any time, and the leading group's see to groups that have none.
 */
public final class LateMemberWatch {
    /** The pin holds up retention, and with it erasure, however long the oplog is. */
    private static final Duration LONGEST_WAIT = Duration.ofDays(1);

    private final Control control;
    private final Group group;
    private final Consumer<String> unpin;
    private final Set<String> ended = new HashSet<>();
    private final Map<String, ClusterTime> afterArms = new HashMap<>();
    private @Nullable OplogSize firstSeen;

    /** {@code unpin} takes the name of a pin in the cluster's own store, which may not exist. */
    public LateMemberWatch(Control control, Group group, Consumer<String> unpin) {
        this.control = control;
        this.group = group;
        this.unpin = unpin;
    }

    public void look(Server primary) {
        Map<String, ClusterTime> members = new HashMap<>();
        for (BsonValue each :
                primary.run(Server.ADMIN, Server.command("replSetGetStatus")).getArray("members")) {
            BsonDocument member = each.asDocument();
            boolean serves = List.of("PRIMARY", "SECONDARY").contains(Fields.text(member, "stateStr"));
            members.put(
                    Fields.text(member, "name"),
                    serves ? ClusterTime.of(member.getDocument("optime").getTimestamp("ts")) : ClusterTime.MIN);
        }
        look(members, OplogSize.of(primary));
    }

    /** @param members every host of the group, with the time at which it serves */
    public void look(Map<String, ClusterTime> members, OplogSize oplog) {
        firstSeen = Objects.requireNonNullElse(firstSeen, oplog);
        OplogSize lately = oplog.since(firstSeen);
        settle(
                group,
                late -> whyOver(late, members, oplog),
                late -> late.withOplogLeft(
                        oplog.oldest().isAfter(late.needsOplogFrom())
                                ? Duration.ZERO
                                : Comparators.max(Duration.ZERO, lately.headroom(late.needsOplogFrom()))));
    }

    /** For the leading group. A shard that has been removed or rebuilt has no agent left to do this. */
    public void lookAtOthers(List<String> shards, ClusterTime now) {
        for (Group other : control.groupsWithLateMembers()) {
            if (!other.equals(group)) {
                settle(
                        other,
                        late -> shards.contains(other.shard())
                                ? ifADayLate(late, now)
                                : Optional.of("its shard has left the cluster"),
                        UnaryOperator.identity());
            }
        }
    }

    /** A copy of a store has none of its pins. {@code pin} pins in the store that the cluster has now. */
    public void pinAfterMove(BiConsumer<String, ClusterTime> pin) {
        for (Row<LateMember> row : control.lateMembers(group).list()) {
            LateMember late = row.value();
            Optional<BuildRequest> moved = new FilesRows(control, late.operation(), group)
                    .buildRequest()
                    .value()
                    .filter(request -> late.step() == Step.BUILDING && new LateBuild(control, request).hasMoved());
            try {
                moved.ifPresent(request -> pin.accept(late.pin(), request.time()));
            } catch (Refused _) {
                // This store begins later. Nothing expires in one that was left.
            }
        }
    }

    private void settle(
            Group of, Function<LateMember, Optional<String>> whyOver, UnaryOperator<LateMember> stillAwaited) {
        Rows<LateMember> rows = control.lateMembers(of);
        List<Row<LateMember>> all = rows.list();
        for (Row<LateMember> row : all) {
            LateMember late = row.value();
            if (late.isOpen()) {
                Optional<String> over = whyOver.apply(late);
                LateMember next = over.isPresent() ? late.at(Step.OVER, null) : stillAwaited.apply(late);
                if (!next.equals(late) && rows.replace(row, next).isPresent() && over.isPresent()) {
                    control.cappedTables()
                            .post(
                                    late.operation(),
                                    "agent",
                                    "no longer waiting for " + late.host() + ", as " + over.get());
                }
            } else if (!control.operations().isRunning(late.operation())
                    && all.stream()
                            .map(Row::value)
                            .noneMatch(other -> other.isOpen() && other.pin().equals(late.pin()))) {
                FilesRowIds.discard(control, late.operation());
                unpin.accept(late.pin());
                rows.delete(row);
            }
        }
    }

    private Optional<String> whyOver(LateMember late, Map<String, ClusterTime> members, OplogSize oplog) {
        ClusterTime servesAt = members.get(late.host());
        if (servesAt == null) {
            return Optional.of("it has left its group");
        }
        if (!afterArm(late.operation(), oplog).isAfter(servesAt)) {
            return Optional.of("it follows its group again");
        }
        // One that has its files may have got further, and its own agent can tell.
        if (late.step() == Step.BUILDING && oplog.oldest().isAfter(late.needsOplogFrom())) {
            return Optional.of("the oplog no longer reaches back to it; it needs an initial sync");
        }
        return ifADayLate(late, oplog.newest());
    }

    private static Optional<String> ifADayLate(LateMember late, ClusterTime now) {
        return Optional.of("it has not come back in a day")
                .filter(_ -> now.seconds() - late.tripwireAt().seconds() > LONGEST_WAIT.toSeconds());
    }

    /** The oplog's end as of the look after the one that found the restore ended. Until then, the end of time. */
    private ClusterTime afterArm(String operation, OplogSize oplog) {
        if (ended.contains(operation)) {
            return afterArms.computeIfAbsent(operation, _ -> oplog.newest());
        }
        if (!control.operations().isRunning(operation)) {
            ended.add(operation);
        }
        return ClusterTime.MAX;
    }
}
