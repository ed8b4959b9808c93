package cutline.restore.steps;

import cutline.job.Hold;
import java.util.Optional;

/** Where one task's progress is kept, for whoever has to continue it. */
public interface Notebook {
    Hold hold();

    <T extends Record> Optional<T> saved(Class<T> type);

    /** {@code progress} must not grow with the data. */
    void save(Record progress);
}
