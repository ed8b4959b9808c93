package cutline.restore.rewind;

import cutline.bson.Fields;
import cutline.mongo.ErrorCodes;
import cutline.restore.plan.Name;
import cutline.restore.steps.Crew;
import cutline.restore.target.Assignment;
import cutline.restore.target.Rejected;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Fences the rename that gives a kept collection its old name back. If that name were free, a late rename would work again
 * once a client had repeated its own. So an empty collection takes the name first, and the rename has to replace just that one.
 */
record Placeholders(Assignment job) {
    void put(Crew crew, List<Kept> renamed) {
        if (renamed.isEmpty()) {
            return;
        }
        Map<Name, UUID> before = live();
        List<Kept> vacant = renamed.stream()
                .filter(collection -> !before.containsKey(collection.wanted().name()))
                .toList();
        for (Kept collection : vacant) {
            Name staging = staging(collection);
            Rejected.unless(
                    () -> job.hosts()
                            .homeOf(staging.db())
                            .change(staging.db(), Fields.of("create", staging.collection())),
                    ErrorCodes.NAMESPACE_EXISTS);
        }
        Map<Name, UUID> created = live();
        crew.check(); // So any successor finds these same ones, and uses them up.
        for (Kept collection : vacant) {
            UUID uuid = created.get(staging(collection));
            if (uuid != null) {
                job.target()
                        .rename(staging(collection), uuid, collection.wanted().name(), null);
            }
        }
    }

    private Name staging(Kept collection) {
        return new Name(collection.name().db(), Name.stagingPrefix(job.operation()) + "for." + collection.uuid());
    }

    private Map<Name, UUID> live() {
        return job.target().collections(job.request().scope()::touches);
    }
}
