package cutline.rebuild.config;

import cutline.base.Clock;
import cutline.base.Io;
import cutline.bson.Fields;
import cutline.control.Control;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.fold.CatalogEntry;
import cutline.local.MongodProgram;
import cutline.local.PrivateServer;
import cutline.local.ScratchFolder;
import cutline.mongo.Cluster;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.owner.SigningKeys;
import cutline.owner.StoredSettings;
import cutline.past.FeatureVersions;
import cutline.past.Name;
import cutline.rebuild.Anchor;
import cutline.rebuild.seed.SeedTables;
import cutline.store.StoreAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;

/** Makes the one data folder of which every member of the new config group gets a copy. */
record ConfigSeed(LostConfig lost, RoutingTables routing, Anchor anchor, List<String> hosts, StoreAddress store) {
    private static final String FOLDER = "data";
    private static final long OPLOG_BYTES = 5L << 30;

    /** Routers go by the term first. This is only so that no old member takes its own configuration for the later. */
    private static final int CONFIG_VERSION = 1_000_000;

    /** @param lastCheck may still refuse, which leaves nothing behind */
    Path build(Path dir, MongodProgram program, List<BsonDocument> parameters, Clock clock, Runnable lastCheck) {
        try (ScratchFolder scratch = ScratchFolder.claim(dir)) {
            PrivateServer server =
                    PrivateServer.started(scratch, program.seeding(program.compressor(), List.of()), clock);
            Endpoint endpoint = server.hosts().leading();
            String version = FeatureVersions.among(lost.table(FeatureVersions.COLLECTION).stream())
                    .orElseThrow();
            endpoint.run(Server.ADMIN, Fields.of("setFeatureCompatibilityVersion", version, "confirm", true));

            SeedTables seed = new SeedTables(endpoint);
            Map<CatalogEntry, List<BsonDocument>> tables = tables(parameters);
            tables.forEach(seed::write);
            seed.dropOthers(tables.keySet().stream().map(CatalogEntry::uuid).collect(Collectors.toSet()));
            writeControlRows(server.cluster());
            BsonDocument replicaSet = anchor.replicaSet(lost.group(), hosts, CONFIG_VERSION);
            seed.join(replicaSet.append("configsvr", BsonBoolean.TRUE), anchor, OPLOG_BYTES);
            server.stop();

            lastCheck.run();
            Path folder = dir.toAbsolutePath().resolve(FOLDER);
            Io.run(() -> Files.move(server.dataFolder(), folder, StandardCopyOption.ATOMIC_MOVE));
            return folder;
        }
    }

    private Map<CatalogEntry, List<BsonDocument>> tables(List<BsonDocument> parameters) {
        Map<CatalogEntry, List<BsonDocument>> tables = new HashMap<>(lost.tables());
        // The first database or sharded collection makes its table.
        for (String name : RoutingTables.NAMES) {
            if (tables.keySet().stream().noneMatch(table -> table.namespace().equals(name))) {
                tables.put(SeedTables.unlogged(Name.parse(name).collection(), anchor, List.of()), List.of());
            }
        }
        tables.replaceAll((table, stored) -> RoutingTables.includes(table) ? routing.documentsOf(table) : stored);

        tables.put(SeedTables.unlogged(ConfigPlan.CLUSTER_PARAMETERS, anchor, List.of()), parameters);
        routing.collections().stream()
                .filter(each -> each.namespace().equals(RoutingMend.SESSIONS))
                .forEach(sessions -> tables.put(SeedTables.sessions(sessions.uuid()), List.of()));
        CatalogEntry keys = SeedTables.unlogged(SigningKeys.TABLE, anchor, List.of());
        tables.put(
                new CatalogEntry(Server.ADMIN, keys.name(), keys.uuid(), keys.options(), keys.indexes()),
                lost.signingKeys());
        return tables;
    }

    /** So the agents go on as soon as the group serves. They take the rest of what was decided from the store. */
    private void writeControlRows(Cluster cluster) {
        StoredSettings.Noted noted = lost.settings();
        Control control = cluster.control();
        lost.owed().forEach(copy -> control.table().insert(copy.row(), copy.value()));
        if (noted != null) {
            cluster.storeApproval().approve(store, null);
            control.ruleRows().put(Rows.ONLY, noted.rules());
            noted.goals().save(control);
            control.settings().put(Rows.ONLY, new Settings(store, noted.schedule(), noted.retain(), true, null));
        }
    }
}
