package cutline.cli;

import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.base.Units;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.control.AgentInfo;
import cutline.control.Control;
import cutline.control.LateMember;
import cutline.control.LiveAgents;
import cutline.control.Row;
import cutline.mongo.Cluster;
import cutline.mongo.Connector;
import cutline.mongo.Installation;
import cutline.mongo.Installation.Item;
import cutline.mongo.Seeds;
import cutline.mongo.Shard;
import cutline.restore.Restores;
import cutline.restore.deferred.DeferredIndexes;
import cutline.restore.protocol.Dirty;
import cutline.restore.ttl.TtlPauses;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "uninstall",
        description = {
            "Remove everything that Cutline put into the cluster: its collections, users and roles, on every group.",
            "Stop the agents first, and log in with --cluster as an administrator. The store is not touched."
        },
        footer = {"%nExample:", "  cutline uninstall --key-file /etc/mongo.key"})
final class UninstallCommand implements Runnable {
    @Option(names = "--yes", description = "Do not ask.")
    boolean yes;

    @Mixin
    AdministratorOption administrator;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        try (Cluster connected = cluster.connect();
                Connector groups = administrator.connectToGroups(cluster.uri())) {
            requireAtRest(connected);
            Map<String, List<Item>> found = find(connected, groups);
            List<String> lines = found.entrySet().stream()
                    .flatMap(place -> place.getValue().stream().map(item -> place.getKey() + ": " + item.describe()))
                    .toList();
            if (!lines.isEmpty() && !yes) {
                Consent.require(output, "This removes:\n  " + String.join("\n  ", lines));
                requireAtRest(connected);
            }
            found.values().forEach(items -> items.forEach(Item::remove));
            output.result(
                    Json.object("removed", lines),
                    lines.isEmpty()
                            ? "Cutline has nothing in this cluster."
                            : "Removed:\n  " + String.join("\n  ", lines) + "\nThe backups are still in the store.");
        }
    }

    /** The control tables are the only record of a mixed state, paused expiry, late members and copies, and an agent would make them again. */
    private void requireAtRest(Cluster connected) {
        try (OpenStores stores = new OpenStores(cluster)) {
            Restores restores = new Restores(connected, stores, new SystemClock());
            restores.requireIdle();
            restores.dirty().map(Dirty::describe).ifPresent(mixture -> {
                throw new Refused(mixture + "; with the agents running, restore again or run 'cutline accept-dirty'");
            });
        }
        List<String> paused = new TtlPauses(connected.control()).names();
        if (!paused.isEmpty()) {
            throw new Refused("expiry is paused on " + Units.some(paused)
                    + "; with the agents running, run 'cutline resume-ttl' first");
        }
        if (!new DeferredIndexes(connected.control()).open().isEmpty()) {
            throw new Refused(
                    "a restore has deferred indexes; with the agents running, wait until 'cutline status' names"
                            + " none, or run 'cutline cancel --indexes'");
        }
        List<String> late = connected.control().lateMembers().stream()
                .map(LateMember::host)
                .distinct()
                .toList();
        if (!late.isEmpty()) {
            throw new Refused("a restore went on without " + Units.some(late)
                    + "; with the agents running, wait until 'cutline status' names no late member");
        }
        connected.erasures().requirePassedOn();
        awaitAgentsGone(connected.control(), new SystemClock());
    }

    /** An agent that has stopped leaves its last heartbeat, so only a new one shows that it runs. */
    private void awaitAgentsGone(Control control, Clock clock) {
        if (LiveAgents.of(control).all().isEmpty()) {
            return;
        }
        output.note("Waiting up to " + Units.span(AgentInfo.MISSING_AFTER) + " to see that every agent has stopped.");
        Set<UUID> heard = control.agents().list().stream().map(Row::version).collect(Collectors.toSet());
        do {
            clock.sleep(Duration.ofSeconds(1));
            List<String> running = control.agents().list().stream()
                    .filter(row -> !heard.contains(row.version()))
                    .map(row -> row.value().host())
                    .toList();
            if (!running.isEmpty()) {
                throw new Refused("agents are running beside " + Units.some(running) + "; stop every agent first");
            }
        } while (!LiveAgents.of(control).all().isEmpty());
    }

    /** Every group is read before any is changed. The leading group comes last, so that a second run can finish a first. */
    private static Map<String, List<Item>> find(Cluster connected, Connector groups) {
        Map<String, List<Item>> found = new LinkedHashMap<>();
        found.put("cluster", Installation.staging(connected.connector().asGiven()));
        Cluster asMember = new Cluster(groups, connected.config(), connected.isSharded());
        for (Shard shard : connected.shards()) {
            try {
                if (!shard.name().equals(Group.CONFIG_SHARD)) {
                    found.put(shard.name(), Installation.inGroup(asMember.provenPrimaryOf(shard)));
                }
            } catch (MongoException e) {
                throw new Failure("nothing was removed, as shard " + shard.name() + " cannot be read: "
                        + Errors.explain(e) + ". A shard has users of its own; --key-file logs in to it");
            }
        }
        Seeds leading = connected.leadingSeeds();
        found.put(leading.name(), Installation.inGroup(groups.primary(leading.toString())));
        return found;
    }
}
