package cutline.restore.ttl;

import com.mongodb.MongoException;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.mongo.Endpoint;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.fence.CommandFence;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.GlobalLock;
import cutline.restore.fence.Hosts;
import cutline.restore.schema.IndexBuilds;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.TtlRules;
import cutline.restore.schema.TtlRules.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** Sets the expiry times of live collections, behind a fence, on every group that holds them. */
public record TtlChanges(Hosts hosts, CommandFence fence) {
    private static final Duration UNTIL_AN_AGENT_TRIES_AGAIN = Duration.ofSeconds(15);

    /** @param request names what asked for it; see {@link IndexBuilds#build} */
    public record Change(Name name, UUID uuid, List<Rule> rules, String request) {}

    private enum Action {
        HOLD,
        SET,
        /** Like {@link #SET}, but a time that a client has set during the pause stays. */
        RESUME
    }

    /** Stops documents from expiring, but for those dated over 68 years ago. */
    public void hold(List<CollectionAt> live) {
        holdRules(live.stream()
                .map(one -> new Change(new Name(one.db(), one.name()), one.uuid(), TtlRules.rulesOf(one), ""))
                .toList());
    }

    /** Takes {@link #hold} back for a collection that is now called {@code name}. A time that a client has set stays. */
    public void release(Name name, CollectionAt beforeTheHold) {
        if (!resume(List.of(new Change(name, beforeTheHold.uuid(), TtlRules.rulesOf(beforeTheHold), "")))
                .isEmpty()) {
            throw new MongoException("an index is being built on " + name.visible());
        }
    }

    public void holdRules(List<Change> changes) {
        apply(changes, Action.HOLD);
    }

    /** It builds no index, as writes are blocked. */
    public void set(List<Change> changes) {
        apply(changes, Action.SET);
    }

    /** Returns those that it had to leave: a client is building an index on them, or a command to build their own may still arrive. */
    Set<Change> resume(List<Change> changes) {
        return apply(changes, Action.RESUME);
    }

    private Set<Change> apply(List<Change> changes, Action action) {
        List<Change> due =
                changes.stream().filter(change -> !change.rules().isEmpty()).toList();
        Set<Change> left = ConcurrentHashMap.newKeySet();
        if (!due.isEmpty()) {
            Parallel.forEach(Hosts.GROUPS_AT_ONCE, hosts.dataGroups(), group -> left.addAll(apply(group, due, action)));
        }
        return left;
    }

    private List<Change> apply(Endpoint group, List<Change> changes, Action action) {
        Set<String> databases =
                changes.stream().map(change -> change.name().db()).collect(Collectors.toSet());
        Map<UUID, Name> here = new HashMap<>();
        LiveCatalog.read(group, databases::contains).collections().forEach((name, uuid) -> here.put(uuid, name));
        List<BsonDocument> commands = new ArrayList<>();
        List<Change> left = new ArrayList<>();
        Map<Change, Indexes> building = new HashMap<>();
        for (Change change : changes) {
            Name name = here.get(change.uuid());
            if (name == null) {
                continue;
            }
            Indexes indexes = new Indexes(group, name, change.uuid());
            List<BsonDocument> collMods = collMods(indexes, change.rules(), action);
            if (!collMods.isEmpty() && !indexes.building().isEmpty()) {
                if (action != Action.RESUME) {
                    throw new MongoException("an index is being built on " + name.visible());
                }
                left.add(change);
            } else {
                commands.addAll(collMods);
                building.put(change, indexes);
            }
        }
        fence.command(
                group, commands, action == Action.RESUME ? UNTIL_AN_AGENT_TRIES_AGAIN : GlobalLock.USUAL_PATIENCE);
        building.forEach((change, indexes) -> {
            List<BsonDocument> specs = change.rules().stream()
                    .map(Rule::spec)
                    .filter(Objects::nonNull)
                    .toList();
            if (action == Action.RESUME
                    && !specs.isEmpty()
                    && !new IndexBuilds(indexes, fence).build(specs, change.request())) {
                left.add(change);
            }
        });
        return left;
    }

    /** Only what differs, as each command costs the {@link GlobalLock}. */
    private static List<BsonDocument> collMods(Indexes indexes, List<Rule> rules, Action action) {
        Map<String, BsonDocument> present = new HashMap<>();
        indexes.list().forEach(spec -> present.put(CatalogEntry.indexName(spec), spec));
        List<BsonDocument> collMods = new ArrayList<>();
        for (Rule rule : rules) {
            String index = rule.index();
            BsonDocument definition = index == null
                    ? LiveCatalog.options(indexes.group(), indexes.name(), indexes.uuid())
                            .orElse(null)
                    : present.get(index);
            if (definition != null && rule.spec() == null && isNeeded(TtlRules.seconds(definition), rule, action)) {
                boolean heldLease = action == Action.HOLD;
                BsonDocument fields = index == null
                        ? Fields.of(TtlRules.SECONDS, heldLease ? "off" : rule.seconds())
                        : Fields.of(
                                "index",
                                Fields.of(
                                        "name", index, TtlRules.SECONDS, heldLease ? TtlRules.NEVER : rule.seconds()));
                collMods.add(FencedEdit.command("collMod", indexes.name(), indexes.uuid(), fields));
            }
        }
        return collMods;
    }

    private static boolean isNeeded(@Nullable Long seconds, Rule rule, Action action) {
        boolean differs = seconds == null || seconds != rule.seconds();
        return switch (action) {
            case HOLD -> rule.index() == null ? seconds != null : !TtlRules.isHeld(seconds);
            case SET -> differs;
            case RESUME -> differs && TtlRules.isHeld(seconds);
        };
    }
}
