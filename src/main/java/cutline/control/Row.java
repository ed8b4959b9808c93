package cutline.control;

import java.time.Duration;
import java.time.Instant;
import java.util.UUID;

/** One control document. {@code version} changes with every write. Both instants are from the database's clock. */
public record Row<T>(String id, UUID version, Instant writtenAt, Instant readAt, T value) {
    public Duration age() {
        return Duration.between(writtenAt, readAt);
    }

    public <U> Row<U> with(U newValue) {
        return new Row<>(id, version, writtenAt, readAt, newValue);
    }
}
