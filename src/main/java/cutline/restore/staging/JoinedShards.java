package cutline.restore.staging;

import com.google.common.io.BaseEncoding;
import cutline.bson.Fields;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.RestoreContext;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A shard that joins during a restore has no holder in it. But unsharded staging collections lie on their database's primary
 * shard, and a client can move the database there. The leader then fills them itself, and keeps that progress in its own lease.
 */
record JoinedShards(Staging staging) {
    /** Those that are now the primary shard of a staged collection's database. */
    private List<String> names() {
        RestoreContext job = staging.job();
        Set<String> databases = staging.collections().stream()
                .map(collection -> collection.name().db())
                .collect(Collectors.toSet());
        List<String> beganWith = job.desired().placement().targets();
        return job.hosts().config("databases", Fields.of("primary", Fields.of("$nin", beganWith))).stream()
                .filter(database -> databases.contains(Fields.text(database, "_id")))
                .map(database -> Fields.text(database, "primary"))
                .distinct()
                .toList();
    }

    /** Goes on where an earlier leader left off. */
    void fill() {
        names().forEach(shard -> new Filler(staging.job(), staging.collections(), taskRun(shard)).runOn(shard));
    }

    /** By shard. It lacks one that got its database only after the fill, as nothing has verified those copies. */
    Map<String, FillProgress> progress() {
        Map<String, FillProgress> filled = new HashMap<>();
        names().forEach(shard -> taskRun(shard).saved(FillProgress.class).ifPresent(saved -> filled.put(shard, saved)));
        return filled;
    }

    /** A shard's name may hold a dot, and a task's may not. */
    private TaskRun taskRun(String shard) {
        String name = BaseEncoding.base16().encode(shard.getBytes(StandardCharsets.UTF_8));
        return new TaskRun(staging.job().heldLease(), staging.task() + " on " + name);
    }
}
