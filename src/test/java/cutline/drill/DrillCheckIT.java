package cutline.drill;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.SystemClock;
import cutline.bson.Fields;
import cutline.bson.Fingerprint;
import cutline.kit.Lab;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.local.Listening;
import cutline.local.LocalCollection;
import cutline.local.LocalRestore;
import cutline.local.MongodProgram;
import cutline.local.ScratchFolder;
import cutline.local.StoredPast;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.past.ViewAt;
import cutline.restore.fence.Hosts;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.nio.file.Path;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A drill's check notices each way in which a server can differ from the store. */
class DrillCheckIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final long PIECE_BYTES = 1 << 20;
    private static final String DB = GeneratedStore.COLLECTION.db();
    private static final String NAME = GeneratedStore.COLLECTION.name();

    @Test
    void itFindsAChangedDocumentAMissingIndexAndAMissingKey() {
        GeneratedStore generated = new GeneratedStore(StoreShape.parse("8000-3-random-tiny"));
        StoreAddress address = StoreAddress.parse("file://" + LAB.newFolder(), null);
        Stores.create(address);
        ObjectStore store = LAB.closing(Stores.open(address));
        generated.writeRestorableTo(store);
        StoredPast past = new StoredPast(address, store, generated.end());
        List<LocalCollection> collections =
                past.read(cluster -> Drill.collectionsOn(GeneratedStore.GROUP.shard(), cluster));
        Path program = Folders.write(
                LAB.newFolder().resolve("mongod"),
                "#!/bin/sh\nexec '%s' \"$@\" --setParameter=enableTestCommands=1\n"
                        .formatted(Checkout.mongoProgram(ClusterSpec.DEFAULT_VERSION, "mongod")));
        assertThat(program.toFile().setExecutable(true)).isTrue();
        Hosts hosts = new LocalRestore(
                        LAB.closing(ScratchFolder.claim(LAB.newFolder())),
                        MongodProgram.at(program.toString()),
                        Listening.PRIVATE,
                        past,
                        collections,
                        new SystemClock(),
                        (_, _, _) -> {})
                .run()
                .hosts();

        DrillCheck sound = new DrillCheck(past, hosts, (_, _, _) -> {}, PIECE_BYTES);
        Fingerprint stored = sound.run(collections);
        assertThat(sound.differences()).isEmpty();
        assertThat(stored).isEqualTo(generated.expected());

        sound.compareViews(List.of(new ViewAt(DB, "lost", command("{_id: 'lost', viewOn: '%s', pipeline: []}"))));
        assertThat(sound.differences()).singleElement().asString().contains("lost: the view is not");

        Endpoint server = hosts.leading();
        server.change(DB, Fields.of("dropIndexes", NAME, "index", "customer_1_bookedAt_-1"));
        server.change(DB, command("{update: '%s', updates: [{q: {}, u: {$set: {tracking: 'other'}}}]}"));
        assertThat(differences(past, hosts, collections))
                .satisfiesExactly(
                        difference -> assertThat(difference).contains("as many with other content"),
                        difference -> assertThat(difference).contains("its index customer_1_bookedAt_-1"));

        server.run(Server.ADMIN, BsonDocument.parse("{configureFailPoint: 'skipIndexNewRecords', mode: 'alwaysOn'}"));
        server.change(DB, command("{insert: '%s', documents: [{_id: 'in no index'}]}"));
        assertThat(differences(past, hosts, collections))
                .anyMatch(difference -> difference.contains("its server counts"))
                .anyMatch(difference -> difference.contains("finds fault") && difference.contains("tracking_1"));
    }

    private static List<String> differences(StoredPast past, Hosts hosts, List<LocalCollection> collections) {
        DrillCheck check = new DrillCheck(past, hosts, (_, _, _) -> {}, PIECE_BYTES);
        check.run(collections);
        return check.differences();
    }

    private static BsonDocument command(String template) {
        return BsonDocument.parse(template.formatted(NAME));
    }
}
