package cutline.restore.preview;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import cutline.base.Units;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.control.Machines;
import cutline.diff.CollectionPair;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.CollectionAt.Sharding;
import cutline.past.Name;
import cutline.restore.files.FilesReadiness;
import cutline.restore.files.ShardRoutes;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.preview.Forecast.Action;
import cutline.restore.preview.Forecast.Line;
import cutline.restore.protocol.Swap;
import cutline.restore.rewind.IndexChanges;
import cutline.restore.rewind.PrimarySnapshot;
import cutline.restore.schema.BuildBudget;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.TtlRules;
import cutline.restore.staging.RenameChoice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** Puts one route's {@link Forecast} together, a collection at a time. */
final class ForecastBuilder {
    private final DesiredState desired;
    private final Sizes sizes;
    private final LiveCatalog live;
    private final Calibration calibration;
    private final Workload workload;
    private final ArrayEntries arrayEntries;
    private final List<Line> lines = new ArrayList<>();
    private final List<Planned> loaded = new ArrayList<>();
    private final Set<Name> accountedFor = new HashSet<>();
    private final Set<String> written = new TreeSet<>();
    private final List<String> restarted = new ArrayList<>();
    private ShardRoutes routes = ShardRoutes.ALL_BY_FILES;
    private int untouched;

    ForecastBuilder(
            DesiredState desired,
            Sizes sizes,
            ArrayEntries arrayEntries,
            LiveCatalog live,
            LiveAgents agents,
            Calibration calibration) {
        Machines machines = new Machines(agents.all(), calibration.measurements());
        Map<String, FillRates> rates = new HashMap<>();
        this.calibration = calibration;
        this.workload = new Workload(
                desired.placement().targets().size(),
                calibration.slowness(),
                shard -> rates.computeIfAbsent(
                        shard,
                        _ -> FillRates.of(
                                machines, FilesReadiness.onShard(agents, shard).all())),
                sizes.storedShare());
        this.desired = desired;
        this.sizes = sizes;
        this.live = live;
        this.arrayEntries = arrayEntries;
    }

    /** Before any {@link #write}. */
    void follow(ShardRoutes shards) {
        routes = shards;
    }

    void load(Planned collection, String why) {
        loaded.add(collection);
        Amount total = Amount.NONE;
        for (Part part : collection.source().parts()) {
            workload.load(
                    desired.placement().targetOf(part.shard()),
                    sizes.of(part),
                    collection.source().indexes());
            total = total.plus(sizes.of(part));
        }
        stage(collection);
        lines.add(new Line(collection.name().visible(), Action.LOAD, total.documents(), total.bytes(), why));
    }

    /** For a collection that a restore by files cannot write. */
    void loadInstead(Planned collection, String why) {
        load(collection, why + adding(Workload.costOfLoading(amountsByShard(collection))));
    }

    /** {@code serverBuilt} has the reason for each index that is not written. */
    void write(Planned collection, Set<String> owners, Map<String, String> serverBuilt) {
        if (!owners.isEmpty() && routes.loaded().keySet().containsAll(owners)) {
            load(collection, "its shard takes no files");
            return;
        }
        Map<Boolean, List<BsonDocument>> byServer = collection.source().indexes().stream()
                .collect(Collectors.partitioningBy(spec -> serverBuilt.containsKey(CatalogEntry.indexName(spec))));
        List<BsonDocument> specs = byServer.getOrDefault(true, List.of());
        double entriesAByte = arrayEntries.forEachByte(collection.source(), byServer.getOrDefault(false, List.of()));
        Amount total = Amount.NONE;
        for (Part part : collection.source().parts()) {
            String shard = collection.isSharded()
                    ? desired.placement().targetOf(part.shard())
                    : Iterables.getOnlyElement(owners);
            if (routes.loaded().containsKey(shard)) {
                workload.load(shard, sizes.of(part), collection.source().indexes());
            } else {
                workload.write(shard, sizes.of(part), byServer.getOrDefault(false, List.of()), specs);
                workload.writeEntries(
                        shard, Math.round(entriesAByte * sizes.of(part).bytes()));
            }
            total = total.plus(sizes.of(part));
        }
        stage(collection);
        written.addAll(Sets.difference(owners, routes.loaded().keySet()));
        String detail = serverBuilt.entrySet().stream()
                .map(index -> "the server builds " + index.getKey() + " (" + index.getValue() + ")")
                .collect(Collectors.joining(", "));
        if (!serverBuilt.isEmpty()) {
            detail += adding(Workload.costOfServerBuilds(amountsByShard(collection), specs));
        }
        lines.add(new Line(collection.name().visible(), Action.WRITE, total.documents(), total.bytes(), detail));
    }

    private void stage(Planned collection) {
        workload.stage(collection.isSharded(), collection.source().indexes().size());
        workload.layOut(collection.ranges().size());
        Sharding sharding = collection.source().sharding();
        if (sharding != null && collection.isSharded()) {
            workload.setZones(sharding.zones().size());
        }
        account(collection.name());
    }

    private Collection<Amount> amountsByShard(Planned collection) {
        return collection.source().parts().stream()
                .collect(Collectors.toMap(part -> desired.placement().targetOf(part.shard()), sizes::of, Amount::plus))
                .values();
    }

    private static String adding(Duration cost) {
        return ", which adds " + (cost.toSeconds() == 0 ? "under 1s" : "about " + Units.span(cost));
    }

    /** After every {@link #write}. */
    void restartMembers(LiveAgents agents) {
        boolean together = live.collections().keySet().stream().noneMatch(Name::ordinary)
                && desired.scope().whole();
        for (String shard : written) {
            List<AgentInfo> members = FilesReadiness.onShard(agents, shard).all().stream()
                    .filter(member -> !routes.absent().containsKey(member.host()))
                    .toList();
            workload.restart(shard, together ? 1 : members.size());
            members.forEach(member -> restarted.add(member.host()));
        }
    }

    void rewind(CollectionPair collection, Map<String, ChangeCount> changes) {
        Amount total = Amount.NONE;
        Set<String> details = new LinkedHashSet<>();
        SetMultimap<String, String> moves = collection.then().movesTo(collection.now());
        for (Part part : collection.now().parts()) {
            // A shard that has gained ranges looks its donors' changes up too, in their history as well as its own.
            List<Part> sources = Stream.concat(
                            Stream.of(part),
                            collection.then().parts().stream()
                                    .filter(donor -> moves.containsEntry(donor.shard(), part.shard())))
                    .toList();
            long keys = sources.stream()
                    .mapToLong(source -> changed(changes, source))
                    .sum();
            sources.forEach(source -> workload.lookUp(part.shard(), keys, sizes.of(source)));
            if (sources.size() == 1 && keys > 0 && PrimarySnapshot.suits(collection, desired.past())) {
                workload.mayReadFromSnapshot(part.shard(), keys, sizes.of(part));
            }
            Amount amount = sizes.ofDocuments(part, changed(changes, part));
            workload.rewrite(part.shard(), amount);
            total = total.plus(amount);
            details.addAll(indexWork(IndexChanges.of(collection, part.shard()), part));
        }
        if (collection.isRenamed()) {
            workload.swap(desired.collection(collection.wantedName()).isSharded());
            details.add("rename back from " + collection.name());
            lines.add(new Line(collection.name(), Action.RENAME, 0, 0, "back to " + collection.wantedName()));
        }
        details.addAll(settingsWork(collection.then(), collection.now()));
        account(collection.name());
        if (total.documents() == 0 && details.isEmpty()) {
            untouched++;
        } else {
            Name name = collection.wantedName().visible();
            lines.add(new Line(name, Action.REWIND, total.documents(), total.bytes(), String.join(", ", details)));
        }
    }

    private static long changed(Map<String, ChangeCount> changes, Part part) {
        ChangeCount count = changes.get(part.shard());
        return count == null ? 0 : count.documents().getOrDefault(part.uuid(), 0L);
    }

    void useSnapshotsIf(Predicate<String> hasSnapshot) {
        workload.useSnapshotsIf(hasSnapshot);
    }

    void requireTemporaryDisk(LiveAgents agents) {
        workload.requireTemporaryDisk(agents);
    }

    List<Planned> loaded() {
        return loaded;
    }

    /** By shard. */
    Map<String, Long> rewrittenBytes() {
        return workload.rewrittenBytes();
    }

    void readLog(String shard, long bytes) {
        workload.decode(shard, bytes);
    }

    /** {@code contended} is whether clients are writing to what would be rewound. */
    Forecast finish(Request.Method method, boolean contended) {
        live.collections().keySet().stream()
                .filter(name -> name.ordinary() && isSurplus(name))
                .toList()
                .forEach(name -> {
                    workload.swap(false);
                    account(name);
                    lines.add(new Line(name.visible(), Action.DROP, 0, 0, "it did not exist then"));
                });
        long together = desired.collections().stream()
                .filter(RenameChoice::couldGoTogether)
                .count();
        if (method != Request.Method.REWIND && desired.scope().whole() && together >= Swap.MANY) {
            workload.renameTogether(together);
        }
        addDatabases();
        addViews();
        addScripts();
        lines.sort(Comparator.comparing(Line::name));
        workload.placeLookups(desired.scope().whole());
        if (desired.scope().whole()) {
            workload.learnFrom(calibration.drilled());
        }
        Timing modelled = workload.timing();
        return new Forecast(
                method,
                "",
                lines,
                untouched,
                restarted,
                workload.diskBytes(),
                modelled,
                calibration.correct(method, modelled),
                desired.scope().whole() || contended,
                calibration.measured(),
                workload.hardwareBound().orElse(null));
    }

    private List<String> indexWork(IndexChanges changes, Part part) {
        List<String> work = new ArrayList<>();
        changes.surplus().forEach(index -> work.add("drop index " + index));
        changes.missing().forEach(spec -> work.add("build index " + CatalogEntry.indexName(spec)));
        changes.toggled().forEach((index, hidden) -> work.add((hidden ? "hide" : "unhide") + " index " + index));
        workload.buildInPlace(
                part.shard(),
                BuildBudget.priceOf(changes.missing(), sizes.of(part).bytes()));
        return work;
    }

    /** What a rewind sets after the documents and indexes. */
    private static List<String> settingsWork(CollectionAt then, CollectionAt now) {
        List<String> work = new ArrayList<>();
        if (!expiryTimes(then).equals(expiryTimes(now))) {
            work.add("set expiry times");
        }
        Sharding wanted = then.sharding();
        Sharding present = now.sharding();
        if (wanted != null && present != null) {
            if (!Set.copyOf(wanted.zones()).equals(Set.copyOf(present.zones()))) {
                work.add("set zone ranges");
            }
            if (!settings(wanted).equals(settings(present))) {
                work.add("set balancer settings");
            }
        }
        return work;
    }

    /** Without what a rename changes. */
    private static Map<String, ?> settings(Sharding sharding) {
        return Maps.filterKeys(sharding.config(), field -> !field.matches("_id|lastmod.*|timestamp"));
    }

    private static Set<String> expiryTimes(CollectionAt collection) {
        return TtlRules.rulesOf(collection).stream()
                .map(rule -> rule.index() + " " + rule.seconds())
                .collect(Collectors.toSet());
    }

    private void addScripts() {
        desired.scripts().keySet().forEach(name -> lines.add(new Line(name, Action.REPLACE, 0, 0, "stored scripts")));
        live.collections().keySet().stream()
                .filter(name -> name.collection().equals(DesiredState.SCRIPTS))
                .filter(name -> isSurplus(name) && !desired.scripts().containsKey(name))
                .forEach(name -> lines.add(new Line(name, Action.DROP, 0, 0, "stored scripts")));
    }

    private void addDatabases() {
        Set<String> present = live.collections().keySet().stream().map(Name::db).collect(Collectors.toSet());
        workload.createDatabases(
                Sets.difference(desired.primaryShards().keySet(), present).size());
    }

    private void addViews() {
        desired.views().forEach((name, view) -> {
            BsonDocument present = live.views().get(name);
            if (present == null || !Definitions.sameView(view.options(), present)) {
                workload.defineView();
                lines.add(new Line(name, present == null ? Action.CREATE : Action.REDEFINE, 0, 0, "a view"));
            }
        });
        live.views().keySet().stream()
                .filter(name -> isSurplus(name) && !desired.views().containsKey(name))
                .forEach(name -> lines.add(new Line(name, Action.DROP, 0, 0, "a view that did not exist then")));
    }

    private boolean isSurplus(Name name) {
        return desired.scope().covers(name) && !accountedFor.contains(name);
    }

    private void account(Name name) {
        accountedFor.add(name);
        accountedFor.add(name.visible());
    }
}
