package cutline.control;

import cutline.base.NewerRelease;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;

/**
 * One control document. {@code version} changes with every write. Both instants are from the database's clock.
 *
 * @param leastWriter a release with a lower {@link NewerRelease#WRITER_VERSION} neither rewrites nor deletes it
 */
public record Row<T>(String id, UUID version, Instant writtenAt, Instant readAt, T value, int leastWriter) {
    public Row(String id, UUID version, Instant writtenAt, Instant readAt, T value) {
        this(id, version, writtenAt, readAt, value, 0);
    }

    /** A row that a fast clock stamped in the future is as old as its distance, or nothing in it would ever expire. */
    public Duration age() {
        return Duration.between(writtenAt, readAt).abs();
    }

    public <U> Row<U> with(U newValue) {
        return new Row<>(id, version, writtenAt, readAt, newValue, leastWriter);
    }

    Row<T> requireWritable() {
        NewerRelease.requireWritable("the control row '" + id + "'", leastWriter);
        return this;
    }
}
