package cutline.restore.schema;

import com.google.common.collect.Maps;
import cutline.bson.Fields;
import cutline.fold.Definitions;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.Hosts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonValue;

/**
 * Whether and how a sharded collection's ranges may move. It edits {@code config.collections}, which is all that the
 * router's commands for this do, after a round of cluster-wide coordination for each.
 */
public record Balancing(Hosts hosts) {
    private static final String TABLE = "collections";
    public static final String PERMIT = "permitMigrations";
    public static final List<String> SETTINGS = List.of("noBalance", "maxChunkSizeBytes", "enableAutoMerge", PERMIT);

    /** From now on the config group commits no migration of it, not even one that has begun. */
    public void pin(Name staging) {
        set(Fields.of("_id", staging), List.of(PERMIT), Fields.of(PERMIT, false));
    }

    /** The same for a live collection. */
    public void pin(Name name, UUID uuid) {
        set(Fields.of("_id", name, "uuid", uuid), List.of(PERMIT), Fields.of(PERMIT, false));
    }

    /** Records that it was sharded as unique. Only its indexes enforce that. */
    public void markUnique(Name staging) {
        set(Fields.of("_id", staging), List.of("unique"), Fields.of("unique", true));
    }

    /** {@code before} is the entry that the collection had before it was pinned. */
    public void unpin(Name name, UUID uuid, BsonDocument before) {
        set(Fields.of("_id", name, "uuid", uuid), List.of(PERMIT), before);
    }

    public boolean isPinned(Name staging) {
        return !hosts.config(TABLE, Fields.of("_id", staging, PERMIT, false)).isEmpty();
    }

    /** {@code entry} is from {@code config.collections}. */
    public static boolean isPinned(BsonDocument entry) {
        return !Fields.flag(entry, PERMIT, true);
    }

    /** {@code wanted} has the entry that each of the {@code live} collections had at the time. */
    public void restore(Map<Name, UUID> live, Map<Name, BsonDocument> wanted) {
        List<BsonDocument> edits = new ArrayList<>();
        new RoutingEntries(hosts).all().forEach((name, present) -> {
            BsonDocument then = wanted.get(name);
            if (then != null && RoutingEntries.isOf(present, live.get(name))) {
                edit(present, SETTINGS, then).ifPresent(edits::add);
            }
        });
        hosts.fence().write(hosts.leadingPrimary(), edits);
    }

    /** Which of the {@link #SETTINGS} two entries of {@code config.collections} differ in. A missing one has its default. */
    public static List<String> differences(BsonDocument one, BsonDocument other) {
        BsonDocument defaults = Fields.of("noBalance", false, "enableAutoMerge", true, PERMIT, true);
        return SETTINGS.stream()
                .filter(setting -> {
                    BsonValue usual = defaults.get(setting, BsonNull.VALUE);
                    return !Definitions.sameValue(one.get(setting, usual), other.get(setting, usual));
                })
                .toList();
    }

    private void set(BsonDocument identity, List<String> settings, BsonDocument wanted) {
        for (BsonDocument present : hosts.config(TABLE, identity)) {
            hosts.fence()
                    .write(
                            hosts.leadingPrimary(),
                            edit(present, settings, wanted).stream().toList());
        }
    }

    /** Empty if {@code present} is as wanted. */
    private static Optional<BsonDocument> edit(BsonDocument present, List<String> settings, BsonDocument wanted) {
        List<String> differing = settings.stream()
                .filter(setting -> !Objects.equals(wanted.get(setting), present.get(setting)))
                .toList();
        BsonDocument set = new BsonDocument();
        set.putAll(Maps.filterKeys(wanted, differing::contains));
        List<String> unset =
                differing.stream().filter(setting -> !set.containsKey(setting)).toList();
        return differing.isEmpty()
                ? Optional.empty()
                : Optional.of(FencedEdit.update(new Name(Server.CONFIG, TABLE), present, set, unset));
    }
}
