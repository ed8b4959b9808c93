package cutline.restore.route;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import cutline.base.Parallel;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.control.Rows;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.mongo.ValidatorSyntax;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Sharding;
import cutline.past.Name;
import cutline.restore.deferred.Deferral;
import cutline.restore.deferred.DeferredIndexes;
import cutline.restore.deferred.LackingIndexes;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.ErasedLeftOut;
import cutline.restore.plan.Planned;
import cutline.restore.protocol.State;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.schema.AccountTables;
import cutline.restore.schema.Accounts;
import cutline.restore.schema.Balancing;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.MissingLogins;
import cutline.restore.schema.Scripts;
import cutline.restore.schema.Views;
import cutline.restore.schema.ZoneLayout;
import cutline.restore.schema.Zones;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/** Everything in a desired state other than documents and indexes. Each step looks at what is there, and can be repeated. */
public final class MetadataRestorer {
    private final RestoreContext job;
    private final Hosts hosts;
    private final DesiredState desired;
    private final Supplier<MissingLogins> logins;
    private final Supplier<List<Deferral>> deferrals;
    private final Supplier<AccountTables> accounts;
    private final Map<Name, Scripts> scripts = new HashMap<>();
    private final TtlSettlement expiry;

    public MetadataRestorer(RestoreContext job) {
        this.job = job;
        this.hosts = job.hosts();
        this.desired = job.desired();
        this.logins = Suppliers.memoize(() -> MissingLogins.of(job.request(), desired.past()));
        this.accounts = Suppliers.memoize(() -> AccountTables.at(desired.past()));
        this.expiry = new TtlSettlement(job);
        this.deferrals =
                Suppliers.memoize(() -> LackingIndexes.deferralsIn(job.source().store()));
    }

    /** Reads from the store what {@link #restore} and {@link #remarks} would otherwise read while writes are blocked. */
    public void prepare() {
        MissingLogins _ = logins.get();
        List<Deferral> _ = deferrals.get();
        expiry.prepare();
        for (Name name : desired.scripts().keySet()) {
            List<BsonDocument> _ = scripts(name).stored().get();
        }
        if (job.request().users()) {
            AccountTables _ = accounts.get();
        }
    }

    /** Before the swaps: frees the names that views have taken since. */
    public void freeNames(TaskDispatcher dispatcher) {
        views().removeSurplus();
    }

    /** After the swaps: views, stored scripts, zones, balancing, accounts if asked for, and last of all expiry. */
    public void restore(TaskDispatcher dispatcher) {
        createDatabases();
        views().define();
        desired.scripts().forEach((name, source) -> scripts(name).restore(source));
        Map<Name, UUID> live = job.target().collections(desired.scope()::touches);
        dispatcher.check(); // A listing from after the restore's end would name what clients have made since.
        if (desired.scope().as() == null) {
            dropUnusedSystemTables(live);
        }
        if (job.request().users()) {
            new Accounts(hosts).restore(accounts.get());
        }
        new Zones(hosts).addShards(new ZoneLayout(hosts).joins(desired));
        restoreBalancing(live);
        State.Frozen frozen = Objects.requireNonNull(
                State.rows(hosts.control()).value(Rows.ONLY).orElseThrow().frozen());
        new DeferredIndexes(hosts.control()).carryOver(job.operation(), desired, deferrals.get(), live, frozen.at());
        expiry.settle(live);
    }

    /** A database that holds nothing is not listed, so this changes nothing that clients see. */
    public void createDatabases() {
        if (hosts.isSharded()) {
            Set<String> present = Set.copyOf(LiveCatalog.databases(hosts));
            Map<String, String> missing = Maps.filterKeys(desired.primaryShards(), db -> !present.contains(db));
            Parallel.forEach(Hosts.SIDE_BY_SIDE, missing.entrySet(), database -> {
                BsonDocument create =
                        Fields.of("enableSharding", database.getKey(), "primaryShard", database.getValue());
                Rejected.unless(() -> hosts.router().change(Server.ADMIN, create), ErrorCodes.NAMESPACE_EXISTS);
            });
        }
    }

    public List<String> remarks() {
        List<String> remarks = new ArrayList<>(expiry.remarks());
        remarks.addAll(ErasedLeftOut.remarks(desired));
        List<String> deferred = new DeferredIndexes(hosts.control())
                .open().stream()
                        .filter(deferral -> deferral.operation().equals(job.operation()))
                        .flatMap(deferral -> deferral.describe().stream())
                        .toList();
        if (!deferred.isEmpty()) {
            remarks.add("The servers have yet to build the index " + Units.some(deferred)
                    + ". 'cutline status' names each until it is built.");
        }
        if (!logins.get().expected().isEmpty()) {
            logins.get()
                    .remark(hosts.leading().find(Server.ADMIN, "system.users", new BsonDocument()))
                    .ifPresent(remarks::add);
        }
        List<String> uneven = desired.collections().stream()
                .flatMap(collection -> collection.source().unevenIndexes().stream()
                        .map(index -> index.name() + " of " + collection.name().visible()))
                .toList();
        if (!uneven.isEmpty()) {
            remarks.add("At that time the shards differed in the index " + Units.some(uneven) + ".");
        }
        List<String> unvalidated =
                Parallel.map(Hosts.SIDE_BY_SIDE, desired.collections(), this::ifValidatorIsLeftOut).stream()
                        .flatMap(Optional::stream)
                        .toList();
        if (!unvalidated.isEmpty()) {
            remarks.add(
                    "Left out, as the server no longer accepts it: the validator of " + Units.some(unvalidated) + ".");
        }
        return remarks;
    }

    /** A collection that was rewound in place still has its own. */
    private Optional<String> ifValidatorIsLeftOut(Planned collection) {
        Name name = collection.name();
        return !ValidatorSyntax.isBrokenIn(
                        collection.source().options(), hosts.leadingPrimary().server())
                ? Optional.empty()
                : LiveCatalog.options(hosts.router(), name)
                        .filter(options -> !options.containsKey(ValidatorSyntax.OPTION))
                        .map(_ -> name.toString());
    }

    public FinalCheck finalCheck() {
        return new FinalCheck(job, this::scripts);
    }

    private Scripts scripts(Name name) {
        return scripts.computeIfAbsent(name, _ -> new Scripts(hosts, desired, name));
    }

    private Views views() {
        return new Views(hosts, desired, job.operation());
    }

    /** Even an empty one would keep a database that did not exist in the list of databases. */
    private void dropUnusedSystemTables(Map<Name, UUID> live) {
        Set<String> withViews = views().wantedNames().stream().map(Name::db).collect(Collectors.toSet());
        live.forEach((name, uuid) -> {
            boolean unused = name.collection().equals(Views.TABLE)
                    ? !withViews.contains(name.db()) && !desired.scope().sparesPartOf(name.db())
                    : name.collection().equals(DesiredState.SCRIPTS)
                            && !desired.scripts().containsKey(name);
            if (unused && desired.scope().covers(name)) {
                // Its UUID is not fence enough: should this restore fail, the next may fill the same table.
                hosts.fence()
                        .command(
                                hosts.homeOf(name.db()),
                                List.of(FencedEdit.command("drop", name, uuid, new BsonDocument())));
            }
        });
    }

    private void restoreBalancing(Map<Name, UUID> live) {
        Map<Name, Sharding> wanted = desired.collections().stream()
                .filter(collection -> collection.isSharded() && live.containsKey(collection.name()))
                .collect(Collectors.toMap(Planned::name, collection -> sharding(collection.source())));
        if (wanted.isEmpty()) {
            return;
        }
        Zones zones = new Zones(hosts);
        Set<Name> zoned = zones.namesWithRanges();
        Parallel.forEach(Hosts.SIDE_BY_SIDE, wanted.entrySet(), collection -> {
            if (zoned.contains(collection.getKey())
                    || !collection.getValue().zones().isEmpty()) {
                zones.set(collection.getKey(), collection.getValue().zones());
            }
        });
        new Balancing(hosts).restore(live, Maps.transformValues(wanted, Sharding::config));
    }

    private static Sharding sharding(CollectionAt collection) {
        return Objects.requireNonNull(collection.sharding());
    }
}
