package cutline.filebuild;

import cutline.base.Clock;
import cutline.store.ForwardingStore;
import cutline.store.ObjectStore;
import cutline.store.StoreUnavailable;
import cutline.work.Cause;
import cutline.work.Work;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * A build's store, whose calls wait out an outage or expired credentials, so that nothing is built twice. The meter shows
 * why it waits. There is no limit here, because only the group's holder knows whether the restore needs this member.
 */
final class PatientStore extends ForwardingStore {
    private static final int LONGEST_PAUSE_SECONDS = 4;

    private final BuildMeter meter;
    private final Clock clock;

    PatientStore(ObjectStore store, BuildMeter meter, Clock clock) {
        super(store);
        this.meter = meter;
        this.clock = clock;
    }

    @Override
    protected <T> T forward(Verb verb, String key, Supplier<T> call) {
        try {
            for (int failures = 1; ; failures++) {
                try {
                    return call.get();
                } catch (StoreUnavailable away) {
                    meter.beginWait(String.valueOf(away.getMessage()));
                    try (Work.Scope _ = Work.awaiting(Cause.STORE)) {
                        clock.sleep(Duration.ofSeconds(Math.min(failures, LONGEST_PAUSE_SECONDS)));
                    }
                }
            }
        } finally {
            meter.endWait();
        }
    }
}
