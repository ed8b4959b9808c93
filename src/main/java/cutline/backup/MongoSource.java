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
import cutline.mongo.Shard;
import java.util.List;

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
    public Base copy(ImageRequest request, Hold hold) {
        return ImageCopy.run(site, archive, hold, request);
    }

    @Override
    public List<String> shards() {
        return site.cluster().shards().stream().map(Shard::name).toList();
    }
}
