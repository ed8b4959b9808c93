package cutline.store.server;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One page of ListObjectsV2. It takes the least name that it knows of, and opens a folder only when that is the least,
 * so a short page reads the names in one folder and the attributes of a few files.
 */
final class BucketListing {
    private static final int MAX_KEYS = 1000;

    private final Path bucket;
    private final String prefix;
    private final String after;
    private final boolean foldersAsPrefixes;
    private final int maxKeys;
    /** A name that is known to be a folder ends in a slash, which gives it its place in key order. */
    private final Queue<String> names = new PriorityQueue<>();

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
        readFolder(prefix.substring(0, prefix.lastIndexOf('/') + 1));
        Xml page = new Xml("ListBucketResult")
                .add("Name", bucket.getFileName())
                .add("Prefix", prefix)
                .add("MaxKeys", maxKeys);
        int count = 0;
        String last = after;
        Entry entry = next();
        for (; entry != null && count < maxKeys; entry = next(), count++) {
            page.add(entry.xml());
            last = entry.name();
        }
        boolean truncated = entry != null && maxKeys > 0;
        if (truncated) {
            page.add(
                    "NextContinuationToken",
                    Base64.getUrlEncoder().encodeToString(last.getBytes(StandardCharsets.UTF_8)));
        }
        return page.add("KeyCount", count).add("IsTruncated", truncated).toBytes();
    }

    private @Nullable Entry next() throws IOException {
        for (String name = names.poll(); name != null; name = names.poll()) {
            Entry entry = name.endsWith("/") ? visitFolder(name) : visit(name);
            if (entry != null && name.compareTo(after) > 0) {
                return entry;
            }
        }
        return null;
    }

    private @Nullable Entry visitFolder(String name) throws IOException {
        if (foldersAsPrefixes) {
            return new Entry(name, new Xml("CommonPrefixes").add("Prefix", name));
        }
        readFolder(name);
        return null;
    }

    private @Nullable Entry visit(String name) throws IOException {
        BasicFileAttributes file;
        try {
            file = Files.readAttributes(bucket.resolve(name), BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        } catch (NoSuchFileException e) {
            return null;
        }
        if (file.isDirectory()) {
            names.add(name + "/");
        }
        if (!file.isRegularFile()) {
            return null;
        }
        return new Entry(
                name,
                new Xml("Contents")
                        .add("Key", name)
                        .add("Size", file.size())
                        .add("LastModified", file.lastModifiedTime().toInstant().truncatedTo(ChronoUnit.MILLIS)));
    }

    private void readFolder(String folder) throws IOException {
        Path path = folder.isEmpty() ? bucket : DataFolder.resolve(bucket, folder.substring(0, folder.length() - 1));
        if (!DataFolder.is(path, BasicFileAttributes::isDirectory)) {
            return;
        }
        try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
            for (Path child : children) {
                String name = folder + child.getFileName();
                if (name.startsWith(prefix) && (name.compareTo(after) > 0 || after.startsWith(name))) {
                    names.add(name);
                }
            }
        } catch (NoSuchFileException e) {
            // Its last object has just been deleted.
        }
    }

    private record Entry(String name, Xml xml) {}
}
