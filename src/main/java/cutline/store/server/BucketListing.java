package cutline.store.server;

import cutline.store.FolderListing;
import cutline.store.ObjectStore.Listed;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One page of ListObjectsV2. */
final class BucketListing {
    private static final int MAX_KEYS = 1000;

    private final Path bucket;
    private final String prefix;
    private final String after;
    private final boolean foldersAsPrefixes;
    private final int maxKeys;

    BucketListing(Path bucket, Map<String, String> query) {
        String delimiter = query.getOrDefault("delimiter", "");
        if (!"2".equals(query.get("list-type")) || !(delimiter.isEmpty() || delimiter.equals("/"))) {
            throw S3Error.notImplemented("bucket reads other than ListObjectsV2, with '/' or no delimiter");
        }
        this.bucket = bucket;
        this.prefix = query.getOrDefault("prefix", "");
        this.foldersAsPrefixes = !delimiter.isEmpty();
        this.maxKeys = Math.clamp(Long.parseLong(query.getOrDefault("max-keys", "" + MAX_KEYS)), 0, MAX_KEYS);
        String token = query.get("continuation-token");
        this.after = token == null
                ? query.getOrDefault("start-after", "")
                : new String(Base64.getUrlDecoder().decode(token), StandardCharsets.UTF_8);
    }

    byte[] page() throws IOException {
        if (prefix.contains("/")) {
            DataFolder.resolve(bucket, prefix.substring(0, prefix.lastIndexOf('/')));
        }
        FolderListing listing = new FolderListing(bucket, prefix, after, _ -> false);
        Xml page = new Xml("ListBucketResult")
                .add("Name", bucket.getFileName())
                .add("Prefix", prefix)
                .add("MaxKeys", maxKeys);
        int count = 0;
        String last = after;
        Listed entry = next(listing);
        for (; entry != null && count < maxKeys; entry = next(listing), count++) {
            page.add(xml(entry));
            last = entry.key();
        }
        boolean truncated = entry != null && maxKeys > 0;
        if (truncated) {
            page.add(
                    "NextContinuationToken",
                    Base64.getUrlEncoder().encodeToString(last.getBytes(StandardCharsets.UTF_8)));
        }
        return page.add("KeyCount", count).add("IsTruncated", truncated).toBytes();
    }

    private @Nullable Listed next(FolderListing listing) throws IOException {
        Listed entry = foldersAsPrefixes ? listing.nextObjectOrFolder() : listing.nextObject();
        return entry == null || entry.key().compareTo(after) > 0 ? entry : next(listing);
    }

    private static Xml xml(Listed entry) {
        return entry.writtenAt() == null
                ? new Xml("CommonPrefixes").add("Prefix", entry.key())
                : new Xml("Contents")
                        .add("Key", entry.key())
                        .add("Size", entry.size())
                        .add("LastModified", entry.writtenAt());
    }
}
