package cutline.store;

import org.jspecify.annotations.Nullable;

/** Where a store is. It holds no secret. {@code prefix} has no slash at either end, and may be empty. */
public record StoreAddress(
        String bucket, String prefix, @Nullable String endpoint) {
    @Override
    public String toString() {
        return "s3://" + bucket + (prefix.isEmpty() ? "" : "/" + prefix);
    }
}
