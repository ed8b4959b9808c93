package cutline.restore.rewind;

import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.past.CollectionAt.Chunk;
import cutline.past.CollectionAt.Sharding;
import cutline.restore.target.Balancing;
import cutline.restore.target.Hosts;
import java.util.List;

/** The write block does not stop a migration. Furnishing allows them again, in this restore or the one that repairs it. */
record Migrations(Hosts hosts) {
    /** Stops them for {@code collections}. False if a range has moved since their horizon. */
    boolean stop(List<Kept> collections) {
        return hosts.shards().size() < 2
                || !Parallel.map(Hosts.SIDE_BY_SIDE, collections, this::stop).contains(false);
    }

    private boolean stop(Kept collection) {
        Sharding sharding = collection.now().sharding();
        if (sharding == null) {
            return true;
        }
        new Balancing(hosts).pin(collection.name(), collection.uuid());
        List<Chunk> live = hosts.config("chunks", Fields.of("uuid", collection.uuid())).stream()
                .map(chunk ->
                        new Chunk(chunk.getDocument("min"), chunk.getDocument("max"), Fields.text(chunk, "shard")))
                .toList();
        return Ranges.of(sharding.key(), live).equals(Ranges.of(collection.now()));
    }
}
