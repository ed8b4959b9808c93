package cutline.restore.rewind;

import cutline.bson.Fields;
import cutline.diff.CollectionPair;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.past.Name;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.route.RestoreContext;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Fences the rename that gives a kept collection its old name back. If that name were free, a late rename would work again
 * once a client had repeated its own. So an empty collection takes the name first, and the rename has to replace just that one.
 */
record Placeholders(RestoreContext job) {
    void put(TaskDispatcher dispatcher, List<CollectionPair> renamed) {
        if (renamed.isEmpty()) {
            return;
        }
        Map<Name, UUID> before = live();
        List<CollectionPair> vacant = renamed.stream()
                .filter(collection -> !before.containsKey(collection.wantedName()))
                .toList();
        for (CollectionPair collection : vacant) {
            Name staging = staging(collection);
            Rejected.unless(
                    () -> job.hosts()
                            .homeOf(staging.db())
                            .change(staging.db(), Fields.of("create", staging.collection())),
                    ErrorCodes.NAMESPACE_EXISTS);
        }
        Map<Name, UUID> created = live();
        dispatcher.check(); // So any successor finds these same ones, and uses them up.
        for (CollectionPair collection : vacant) {
            UUID uuid = created.get(staging(collection));
            if (uuid != null) {
                job.target().rename(staging(collection), uuid, collection.wantedName(), null);
            }
        }
    }

    private Name staging(CollectionPair collection) {
        return new Name(collection.name().db(), Name.stagingPrefix(job.operation()) + "for." + collection.uuid());
    }

    private Map<Name, UUID> live() {
        return job.target().collections(job.request().scope()::touches);
    }
}
