package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.image.ImageCopy;
import cutline.image.ImageRequest;
import cutline.job.Hold;
import cutline.job.Site;
import cutline.mongo.NoOp;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import cutline.oplog.Unsupported;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** The real database. */
public record MongoSource(Site site, Archive archive) implements Source {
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
    }

    @Override
    public Base copy(ImageRequest request, Hold hold) {
        return ImageCopy.run(site, archive, hold, request);
    }

    @Override
    public List<String> shards() {
        return site.cluster().shards().stream().map(Shard::name).toList();
    }
}
