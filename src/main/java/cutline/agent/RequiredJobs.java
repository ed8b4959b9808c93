package cutline.agent;

import com.google.common.collect.Streams;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.backup.BackupJob;
import cutline.backup.BackupRequest;
import cutline.backup.MongoSource;
import cutline.base.NewerRelease;
import cutline.compaction.CompactionJob;
import cutline.control.AgentInfo;
import cutline.control.ControlSnapshot;
import cutline.control.KeptLocks;
import cutline.control.Lease;
import cutline.control.LiveAgents;
import cutline.control.OldestRelease;
import cutline.control.Operation;
import cutline.control.ProbeRequest;
import cutline.control.Settings;
import cutline.explain.HostWork;
import cutline.job.AgentContext;
import cutline.job.Job;
import cutline.log.LogJob;
import cutline.rebuild.RebuildJob;
import cutline.rebuild.RebuildRequest;
import cutline.rebuild.Rebuilds;
import cutline.restore.RestoreJob;
import cutline.restore.files.ShardRoutes;
import cutline.restore.plan.Request;
import cutline.restore.protocol.PostponedBlock;
import cutline.standby.StandbyJobs;
import cutline.standby.protocol.StandbyRequest;
import cutline.store.StoreAddress;
import cutline.undo.UndoJob;
import cutline.undo.UndoRequest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The jobs that a group should be running, given what the control tables say. */
public record RequiredJobs(AgentContext context, BooleanSupplier inCluster, Runnable requireOwnGroup) {
    /** What the heartbeat advertises. A command checks it before it starts an operation. */
    static final List<String> SUPPORTED = Streams.concat(
                    Stream.of(
                            KeptLocks.FEATURE,
                            HostWork.FEATURE,
                            AgentInfo.MANY_COLLECTIONS,
                            AgentInfo.STORE_ORDER,
                            ProbeRequest.FEATURE,
                            Rebuilds.FEATURE,
                            PostponedBlock.FEATURE,
                            ShardRoutes.FEATURE),
                    OldestRelease.FEATURES.stream(),
                    Arrays.stream(Request.Method.values()).map(RequiredJobs::feature))
            .toList();

    /**
     * @param store a standing job starts afresh when this changes
     */
    public record Duty(String job, @Nullable StoreAddress store, Needs needs) {}

    public enum Needs {
        /** It must move to a peer when the agent's member is unfit. */
        FIT_MEMBER,
        /** It sends the primary every document and reads them back, which beside the primary crosses no network. */
        NEARBY_PRIMARY,
        NOTHING
    }

    Map<Duty, Supplier<Job>> on(ControlSnapshot controlSnapshot) {
        Map<Duty, Supplier<Job>> requiredJobs = new HashMap<>();
        Settings settings = controlSnapshot.settings() == null
                ? null
                : controlSnapshot.settings().value();
        if (settings != null && settings.keepLog()) {
            requiredJobs.put(
                    new Duty(Lease.LOG, settings.store(), Needs.FIT_MEMBER),
                    () -> new LogJob(context, archive(settings), inCluster, requireOwnGroup));
            requiredJobs.put(
                    new Duty(Lease.COMPACTION, settings.store(), Needs.NOTHING),
                    () -> new CompactionJob(context, settings));
        }
        Operation operation = controlSnapshot.operation();
        if (operation == null || !inCluster.getAsBoolean() || !understands(operation)) {
            return requiredJobs;
        }
        if (operation.kind() == Operation.Kind.BACKUP && settings != null) {
            requiredJobs.put(
                    new Duty(operation.id(), null, Needs.FIT_MEMBER), () -> backup(operation, archive(settings)));
        }
        if (operation.kind() == Operation.Kind.RESTORE) {
            Needs needs = context.group().role() == Group.Role.CONFIG ? Needs.NOTHING : Needs.NEARBY_PRIMARY;
            requiredJobs.put(new Duty(operation.id(), null, needs), () -> new RestoreJob(context, operation));
        }
        if (operation.kind() == Operation.Kind.UNDO && settings != null) {
            requiredJobs.put(new Duty(operation.id(), null, Needs.NOTHING), () -> new UndoJob(context, operation));
        }
        if (operation.kind() == Operation.Kind.REBUILD
                && settings != null
                && context.group().leads()) {
            requiredJobs.put(
                    new Duty(operation.id(), null, Needs.NOTHING),
                    () -> RebuildJob.of(context, operation, settings.store()));
        }
        if (operation.kind() == Operation.Kind.STANDBY) {
            StandbyJobs standby = new StandbyJobs(context, operation);
            requiredJobs.put(new Duty(operation.id(), null, Needs.NEARBY_PRIMARY), standby::follower);
            if (context.group().leads()) {
                requiredJobs.put(new Duty(Lease.STANDBY, null, Needs.NOTHING), standby::leader);
            }
        }
        return requiredJobs;
    }

    /** Throws {@link NewerRelease} for an operation that this release cannot do. */
    public static void requireUnderstood(Operation operation) {
        Class<? extends Record> request = switch (operation.kind()) {
            case BACKUP -> BackupRequest.class;
            case UNDO -> UndoRequest.class;
            case REBUILD -> RebuildRequest.class;
            case STANDBY -> StandbyRequest.class;
            case RESTORE, VACANCY, UNKNOWN -> Request.class;
        };
        operation.requestAs(request);
    }

    /** Every member has a part in it, with no lease. */
    static Optional<String> restoreByFiles(ControlSnapshot controlSnapshot) {
        return Optional.ofNullable(controlSnapshot.operation())
                .filter(operation -> operation.kind() == Operation.Kind.RESTORE && understands(operation))
                .filter(operation -> operation.requestAs(Request.class).method() == Request.Method.FILES)
                .map(Operation::id);
    }

    private static String feature(Request.Method method) {
        return LiveAgents.restoreBy(method.name());
    }

    private static boolean understands(Operation operation) {
        try {
            requireUnderstood(operation);
            return true;
        } catch (NewerRelease leftToNewerAgents) {
            return false;
        }
    }

    private Job backup(Operation operation, Archive archive) {
        return new BackupJob(operation, new MongoSource(context, archive), context.control(), archive, context.clock());
    }

    private Archive archive(Settings settings) {
        return context.archive(settings.store());
    }
}
