package cutline.restore.preflight;

import cutline.base.Lossless;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.mongo.Release;
import cutline.mongo.Server;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt.Part;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.Dirty;
import cutline.restore.protocol.Swap;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.TtlRules;
import cutline.restore.schema.ZoneLayout;
import java.lang.module.ModuleDescriptor.Version;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** Refuses, by name, a restore that the target cannot take. It changes nothing. */
public record TargetFit(Hosts hosts, Request request, ClusterAt past) {
    /** The limit for a sharded collection. */
    private static final int LONGEST_NEW_NAME_BYTES = 235;

    /** {@code dirty} is what an earlier restore has left unfinished. */
    public DesiredState check(@Nullable Dirty dirty) {
        DesiredState desired = checkAllButLetterCase(dirty);
        requireDatabaseNames(desired);
        return desired;
    }

    /** For a caller that itself removes a database which differs only in case from one that it needs. */
    public DesiredState checkAllButLetterCase(@Nullable Dirty dirty) {
        Release features = requireVersion();
        requireExcludedSpared();
        requireNoHalfDatabase();
        if (dirty != null) {
            dirty.requireRepairedBy(request);
        }
        DesiredState desired = DesiredState.of(
                        past, request.scope(), new ZoneLayout(hosts).place(past, request), hosts.isSharded())
                .withSeries(hosts.hasViewlessSeries())
                .deferring(request);
        desired.collections().forEach(this::requireRestorable);
        if (request.scope().as() != null) {
            Stream.concat(desired.collections().stream().map(Planned::name), desired.views().keySet().stream())
                    .forEach(TargetFit::requireShortName);
        }
        if (request.scope().as() == null && request.ids().isEmpty()) {
            requireIndexesKnown(desired);
        }
        if (!features.createsTtlIndexOnCapped() && request.ids().isEmpty()) {
            desired.collections().forEach(TargetFit::requireNoCappedTtlIndex);
        }
        if (request.scope().as() != null) {
            requireFree(request.scope());
        }
        return desired;
    }

    /** Whatever started the restore, a collection that the store lacks is never taken for one that did not exist. */
    private void requireExcludedSpared() {
        past.excluded().stream()
                .map(collection -> new Name(collection.db(), collection.name()))
                .filter(name -> request.scope().as() == null && request.scope().covers(name))
                .findFirst()
                .ifPresent(name -> {
                    throw past.exclusionOf(name.visible().toString());
                });
    }

    /** Each collection that was left is exact, so it can be restored by its own name. */
    private void requireNoHalfDatabase() {
        Scope scope = request.scope();
        for (String db : past.halfDropped()) {
            if (scope.whole() || scope.only().contains(db) || scope.mayMatchIn(db)) {
                throw new Refused(
                        Refused.Ground.PART_TO_LEAVE_OUT,
                        "that time lies inside a dropDatabase of " + db
                                + ", and the store has only what was left of it;" + " leave it out with --except " + db
                                + ", or name its collections with --only");
            }
        }
    }

    /** A copy under another name, or single documents, cost no live collection its indexes. */
    private void requireIndexesKnown(DesiredState desired) {
        desired.collections().stream()
                .flatMap(collection -> collection.source().parts().stream())
                .map(Part::shard)
                .distinct()
                .filter(past::wasCopiedWithoutIndexes)
                .findFirst()
                .ifPresent(shard -> {
                    throw new Refused(
                            "the backup of " + shard + " at that time lacks even the server's own indexes, as one"
                                    + " does that release 0.1.0 copied from a member with 'buildIndexes: false'; choose a time"
                                    + " after a later full backup, or get the documents with --as or 'cutline export'");
                });
    }

    private Release requireVersion() {
        BsonDocument feature = hosts.leading()
                .find(Server.ADMIN, "system.version", Fields.of("_id", "featureCompatibilityVersion"))
                .getFirst();
        String target = Fields.text(feature, "version");
        if (Version.parse(target).compareTo(Version.parse(past.version())) < 0) {
            throw new Refused("the backup comes from MongoDB " + past.version() + ", and the target's feature"
                    + " compatibility version is the older " + target + "; upgrade the target first");
        }
        return Release.ofFeatures(target);
    }

    /** Older servers made such indexes. Staging has a plain one, so 7.0 itself would refuse only in mid-switch. */
    private static void requireNoCappedTtlIndex(Planned collection) {
        if (collection.source().isCapped() && TtlRules.hasTtlIndex(collection.source())) {
            throw new Refused(collection.name()
                    + " is capped and has a TTL index, which MongoDB 7.0 cannot create; upgrade the target first");
        }
    }

    private static void requireShortName(Name name) {
        if (Lossless.bytes(name.toString()).length > LONGEST_NEW_NAME_BYTES) {
            throw new Refused(name + " is longer than " + LONGEST_NEW_NAME_BYTES + " bytes; choose a shorter --as");
        }
    }

    private void requireRestorable(Planned collection) {
        Name name = collection.name();
        if (!name.ordinary()) {
            throw new Refused(
                    Refused.Ground.PART_TO_LEAVE_OUT,
                    name + " is a system collection that cannot be restored; leave it out with --except");
        }
        if (collection.source().options().containsKey("encryptedFields")) {
            throw new Refused(
                    Refused.Ground.PART_TO_LEAVE_OUT,
                    name + " uses Queryable Encryption, and the server cannot rename such a collection into"
                            + " place; leave it out with --except");
        }
    }

    private void requireDatabaseNames(DesiredState desired) {
        List<String> present = LiveCatalog.databases(hosts);
        for (String wanted : desired.primaryShards().keySet()) {
            for (String other : present) {
                if (other.equalsIgnoreCase(wanted) && !other.equals(wanted)) {
                    throw new Refused("the database " + wanted + " cannot exist beside the target's " + other
                            + ", which differs only in case; drop that first");
                }
            }
        }
    }

    private void requireFree(Scope scope) {
        LiveCatalog live = LiveCatalog.read(hosts, scope::touches);
        Stream.concat(live.collections().keySet().stream(), live.views().keySet().stream())
                .filter(scope::covers)
                .findFirst()
                .ifPresent(taken -> {
                    throw Swap.neverOverwritten(taken);
                });
    }
}
