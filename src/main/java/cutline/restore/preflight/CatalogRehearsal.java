package cutline.restore.preflight;

import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.mongo.Creatable;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Release;
import cutline.mongo.ValidatorSyntax;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import cutline.restore.plan.ViewSources;
import cutline.restore.route.MetadataRestorer;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.Creation;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.TtlRules;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.bson.BsonDocument;

/**
 * Has the target create, empty and under a staging name, each definition that it would otherwise first see after the
 * point of no return. So only the server decides what it accepts. Definitions that are alike are tried once.
 */
final class CatalogRehearsal {
    private final RestoreContext job;
    private final Hosts hosts;
    private final Set<Object> tried = ConcurrentHashMap.newKeySet();

    CatalogRehearsal(RestoreContext job) {
        this.job = job;
        this.hosts = job.hosts();
    }

    /** Each view by itself: {@link ViewGraph} checks how they fit together. */
    void views(Map<Name, BsonDocument> views) {
        String nothing = Name.stagingPrefix(job.operation()) + "nothing";
        Parallel.forEach(Hosts.SIDE_BY_SIDE, views.entrySet(), view -> {
            BsonDocument alone = ViewSources.renamed(Creatable.view(view.getValue()), _ -> nothing);
            if (tried.add(alone)) {
                rehearse(view.getKey(), alone, _ -> {});
            }
        });
    }

    /** Staging has no expiry times, so a load first sets them on live data. */
    void expiryTimes() {
        Parallel.forEach(Hosts.SIDE_BY_SIDE, job.desired().collections(), collection -> {
            if (TtlRules.rulesOf(collection.source()).isEmpty()) {
                return;
            }
            for (CollectionAt source : collection.source().variants()) {
                indexes(
                        collection,
                        source.indexes().stream()
                                .filter(spec -> spec.isNumber(TtlRules.SECONDS))
                                .map(spec -> Creatable.index(spec, source.options()))
                                .toList());
            }
        });
    }

    void indexes(Planned collection, List<BsonDocument> specs) {
        BsonDocument options = Creatable.options(
                collection.source().options(), Release.of(hosts.leading().server()));
        // Neither a validator nor a cap has a bearing on indexes, and some capped collections can be made only by
        // conversion.
        options.keySet().removeAll(List.of("capped", "size", "max", ValidatorSyntax.OPTION));
        if (tried.add(List.of(options, specs))) {
            rehearse(collection.name().visible(), options, scratch -> {
                Name stored = collection.name().holdsBuckets() ? scratch.buckets() : scratch;
                Endpoint home = hosts.homeOf(scratch.db());
                UUID uuid = LiveCatalog.uuid(home, stored)
                        .orElseThrow(() -> new Failure("something else dropped " + stored));
                new Indexes(home, stored, uuid).build(specs);
            });
        }
    }

    /** What a failure leaves behind goes with the rest of staging. */
    private void rehearse(Name real, BsonDocument options, Consumer<Name> then) {
        if (hosts.isSharded() && hosts.primaryShard(real.db()).isEmpty()) {
            new MetadataRestorer(job).createDatabases();
        }
        Name scratch = real.staging(job.operation(), UUID.randomUUID());
        Endpoint server = options.containsKey("timeseries") ? hosts.router() : hosts.homeOf(real.db());
        try {
            new Creation(hosts).create(scratch, options, options);
            then.accept(scratch);
        } catch (Rejected rejected) {
            // Creating a view takes the privileges of its pipeline. The restore itself writes the definition, and needs
            // none.
            if (options.containsKey("viewOn") && rejected.code() == ErrorCodes.UNAUTHORIZED) {
                return;
            }
            throw new Refused(real + " cannot be defined as it was, for in a trial " + rejected.getMessage());
        }
        Rejected.unless(
                () -> server.change(real.db(), Fields.of("drop", scratch.collection())),
                ErrorCodes.NAMESPACE_NOT_FOUND);
    }
}
