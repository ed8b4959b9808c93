package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.LogPosition;
import cutline.archive.LogState;
import cutline.base.ClusterTime;
import cutline.image.ImageCopy;
import cutline.image.ImageRequest;
import cutline.job.Hold;
import cutline.job.Patience;
import cutline.job.Site;
import cutline.mongo.NoOp;
import cutline.mongo.RawCursor;
import cutline.mongo.Release;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import cutline.oplog.Unsupported;
import cutline.owner.Lineage;
import cutline.selfcheck.CatalogCheck;
import cutline.store.StoreUnavailable;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** The real database. */
public record MongoSource(Site site, Archive archive) implements Source {
    private static final BsonDocument SHARDED_SERIES =
            BsonDocument.parse("{unsplittable: {$ne: true}, timeseriesFields: {$exists: true}}");

    @Override
    public Group group() {
        return site.group();
    }

    @Override
    public ClusterTime freshTime() {
        return NoOp.write(site.place().primary());
    }

    @Override
    public void requireRestorable(Hold hold) {
        BsonDocument list = BsonDocument.parse("{aggregate: 1, pipeline: [{$listCatalog: {}}], cursor: {}}");
        try (RawCursor catalog = site.place().primary().open(Server.ADMIN, list)) {
            catalog.forEach(listed -> {
                Unsupported.refuse(new RawBsonDocument(listed));
                hold.progressed();
            });
        }
        if (group().role() == Group.Role.CONFIG
                && !Release.of(site.place().primary()).shardsDollarSeries()) {
            site.place()
                    .primary()
                    .find(Server.CONFIG, "collections", SHARDED_SERIES)
                    .forEach(Unsupported::refuseDollarSeries);
        }
    }

    @Override
    public List<String> compareCatalog() {
        return new CatalogCheck(site, archive).run();
    }

    @Override
    public List<String> omissions() {
        return Omissions.on(site.place().primary(), group().leads());
    }

    @Override
    public Base copy(ImageRequest request, Hold hold) {
        Base base = ImageCopy.run(site, archive, hold, request);
        awaitLogged(base, hold);
        return base;
    }

    @Override
    public List<String> shards() {
        return site.cluster().shards().stream().map(Shard::name).toList();
    }

    /**
     * Waits until the stored log has passed the image, on the timeline that was read. A fork after that ends the epoch,
     * where an earlier one would go unnoticed. An epoch that has ended is left to the cut.
     */
    private void awaitLogged(Base base, Hold hold) {
        Patience patience = new Patience(hold, site.clock());
        while (true) {
            LogState log = archive.log(base.group()).tail().state();
            LogPosition end = log.position();
            if (end == null || log.epochs().getLast().number() != base.epoch()) {
                return;
            }
            if (!end.time().isBefore(base.time())) {
                if (Lineage.await(site.member().server(), end, site.clock()) == Lineage.LACKS) {
                    throw new StoreUnavailable("the stored log does not end in this member's oplog yet", null);
                }
                return;
            }
            patience.pause("waiting for the log of " + group().name());
        }
    }
}
