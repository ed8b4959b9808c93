package cutline.restore.preview;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import cutline.archive.LedgerState;
import cutline.backup.Omissions;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.inspect.Lookup;
import cutline.inspect.TypedId;
import cutline.mongo.Access;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.files.FilePlacement;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.schema.AccountTables;
import cutline.restore.schema.HomeChoice;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.MissingLogins;
import cutline.restore.schema.ZoneLayout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** What a restore would change besides collections and views: accounts, stored scripts, placement and zones. */
public final class SideEffects {
    private static final String UNKNOWN = "any that the backup lacks, which this login may not list";

    private final Hosts hosts;
    private final DesiredState desired;
    private final Optional<ClusterAt> newest;
    private final Map<String, List<String>> effects = new LinkedHashMap<>();

    private SideEffects(Hosts hosts, DesiredState desired, Optional<ClusterAt> newest) {
        this.hosts = hosts;
        this.desired = desired;
        this.newest = newest;
    }

    /**
     * Names, under headings such as "users dropped". {@code newest} is the target as its own store last saw it, which
     * stands in for the tables that an operator's login may not read.
     */
    public static Map<String, List<String>> of(
            Hosts hosts,
            Request request,
            DesiredState desired,
            Preview preview,
            Optional<ClusterAt> newest,
            LedgerState source) {
        SideEffects found = new SideEffects(hosts, desired, newest);
        found.add("not restored", notRestored(request, desired, source));
        found.add("excluded and left alone", request.scope().except());
        if (request.method() != Request.Method.DOCUMENTS) {
            found.placement();
            if (request.method() != Request.Method.REWIND) {
                found.homes();
            }
            found.scripts();
            found.logins(MissingLogins.of(request, desired.past()));
            preview.expiry(hosts).forEach(found::add);
        }
        if (request.method() == Request.Method.FILES) {
            found.add("shards that are loaded", preview.routes().loadedShards());
            found.add("members that follow later", preview.routes().absentMembers());
        }
        if (request.users()) {
            found.accounts();
        }
        return found.effects;
    }

    /** What the cluster had at the time and will not get back, as far as {@code source}'s backups saw. */
    public static List<String> notRestored(Request request, DesiredState desired, LedgerState source) {
        if (request.method() == Request.Method.DOCUMENTS) {
            return List.of();
        }
        Stream<String> indexes = desired.collections().stream()
                .flatMap(collection -> collection.source().unevenIndexes().stream()
                        .filter(index -> !desired.keepsOnEachShard(collection, index))
                        .map(index -> "what only some shards had of the index " + index.name() + " of "
                                + collection.name().visible()));
        Scope scope = request.scope();
        Stream<String> zones = desired.past().zonedAheadOfSharding().stream()
                .filter(name -> !name.inStaging())
                .filter(name -> scope.place(name).isPresent())
                .map(name -> "the zone ranges of " + name.visible() + ", which was not sharded");
        return Stream.concat(Omissions.around(request.time(), source).stream(), Stream.concat(indexes, zones))
                .toList();
    }

    private void placement() {
        Set<String> holding = desired.collections().stream()
                .flatMap(collection -> collection.source().parts().stream())
                .map(CollectionAt.Part::shard)
                .collect(Collectors.toSet());
        add(
                "data placed",
                desired.placement().moves().stream()
                        .filter(move -> holding.contains(move.source())
                                && !move.source().equals(move.target()))
                        .map(move -> move.source() + " on " + move.target())
                        .toList());
        add(
                "shards added to zones",
                new ZoneLayout(hosts)
                        .joins(desired).entries().stream()
                                .map(join -> join.getKey() + " to " + join.getValue())
                                .toList());
    }

    /** Unsharded collections go to their database's primary shard, wherever their source's other data goes. */
    private void homes() {
        add(
                "databases moved first",
                Lists.transform(
                        new HomeChoice(hosts, desired).moves(),
                        move -> move.db() + " from " + move.from() + " to " + move.to()));
        FilePlacement placement = FilePlacement.planned(desired, hosts);
        SetMultimap<String, String> strays = TreeMultimap.create();
        for (Planned collection : desired.collections()) {
            List<CollectionAt.Part> parts = collection.source().parts();
            if (hosts.isSharded() && !collection.isSharded() && parts.size() == 1) {
                String source = parts.getFirst().shard();
                String home = Iterables.getOnlyElement(placement.owners(collection));
                if (!home.equals(desired.placement().targetOf(source))) {
                    strays.put(
                            source + " on " + home, collection.name().visible().toString());
                }
            }
        }
        add(
                "data placed",
                strays.asMap().entrySet().stream()
                        .map(stray -> Units.some(List.copyOf(stray.getValue())) + " of " + stray.getKey())
                        .toList());
    }

    private void scripts() {
        Map<String, BsonDocument> wanted = new HashMap<>();
        desired.scripts().forEach((name, table) -> addScripts(wanted, name, documents(desired.past(), table)));
        Map<String, BsonDocument> live = new HashMap<>();
        for (Name name :
                LiveCatalog.read(hosts, desired.scope()::touches).collections().keySet()) {
            if (name.collection().equals(DesiredState.SCRIPTS)
                    && desired.scope().covers(name)) {
                live(
                                name,
                                cluster -> cluster.collection(name.db(), name.collection())
                                        .map(table -> documents(cluster, table))
                                        .orElse(List.of()))
                        .ifPresentOrElse(
                                scripts -> addScripts(live, name, scripts),
                                () -> add("scripts dropped", List.of("in " + name.db() + ", " + UNKNOWN)));
            }
        }
        compare("scripts", live, wanted);
    }

    private void logins(MissingLogins missing) {
        if (!missing.expected().isEmpty()) {
            liveUsers()
                    .ifPresentOrElse(
                            live -> add("logins that this cluster will lack without --users", missing.among(live)),
                            () -> add(
                                    "logins that this cluster will lack without --users, unless it has them already",
                                    missing.expected()));
        }
    }

    private Optional<List<BsonDocument>> liveUsers() {
        return live(
                new Name(Server.ADMIN, "system.users"),
                cluster -> List.copyOf(AccountTables.at(cluster).users().values()));
    }

    private void accounts() {
        Optional<List<BsonDocument>> users = liveUsers();
        Optional<List<BsonDocument>> roles = live(
                new Name(Server.ADMIN, "system.roles"),
                cluster -> List.copyOf(AccountTables.at(cluster).roles().values()));
        if (users.isEmpty() || roles.isEmpty()) {
            add("users dropped", List.of(UNKNOWN));
            add("roles dropped", List.of(UNKNOWN));
            return;
        }
        AccountTables live = AccountTables.of(users.get(), roles.get());
        AccountTables past = AccountTables.at(desired.past());
        AccountTables wanted = live.restoredTo(past, Set.of(), Set.of(Server.ADMIN + "." + Access.ACCOUNTS.role()));
        compare("users", live.users(), wanted.users());
        add(
                "users kept",
                Maps.filterEntries(
                                wanted.users(),
                                user -> user.getValue().equals(live.users().get(user.getKey()))
                                        && !user.getValue().equals(past.users().get(user.getKey())))
                        .keySet());
        compare("roles", live.roles(), wanted.roles());
    }

    private Optional<List<BsonDocument>> live(Name table, Function<ClusterAt, List<BsonDocument>> stored) {
        List<BsonDocument> documents = new ArrayList<>();
        boolean read = Rejected.unless(
                () -> documents.addAll(hosts.router().find(table.db(), table.collection(), new BsonDocument())),
                ErrorCodes.UNAUTHORIZED);
        try {
            return read ? Optional.of(documents) : newest.map(stored);
        } catch (Failure unreadable) {
            return Optional.empty();
        }
    }

    private void compare(String what, Map<String, BsonDocument> live, Map<String, BsonDocument> wanted) {
        MapDifference<String, BsonDocument> difference = Maps.difference(live, wanted);
        add(what + " dropped", difference.entriesOnlyOnLeft().keySet());
        add(what + " reset", difference.entriesDiffering().keySet());
        add(what + " added", difference.entriesOnlyOnRight().keySet());
    }

    private void add(String heading, Collection<String> names) {
        names.stream()
                .sorted()
                .forEach(name ->
                        effects.computeIfAbsent(heading, _ -> new ArrayList<>()).add(name));
    }

    private static void addScripts(Map<String, BsonDocument> all, Name table, List<BsonDocument> scripts) {
        for (BsonDocument script : scripts) {
            String name = script.isString("_id") ? Fields.text(script, "_id") : TypedId.show(Lookup.id(script));
            all.put(table.db() + "." + name, script);
        }
    }

    private static List<BsonDocument> documents(ClusterAt cluster, CollectionAt table) {
        return cluster.documents(table, table.parts().getFirst())
                .map(script -> RawDocument.of(script.bytes()).decode())
                .toList();
    }
}
