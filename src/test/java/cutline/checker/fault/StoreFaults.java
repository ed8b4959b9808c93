package cutline.checker.fault;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import cutline.lab.sandbox.LocalStore;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy.Rule;
import cutline.store.server.StoreCall;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;

/** The ways to break the store. Each returns once it answers again. */
final class StoreFaults {
    private static final double SHARE_OF_EACH_ERROR = 0.04;
    private static final double SHARE_HELD = 0.3;
    private static final double SHARE_UNANSWERED = 0.6;
    private static final List<Fault> ERRORS =
            List.of(Fault.BUSY, Fault.LOSE_REPLY, Fault.CUT_REPLY, Fault.CUT_UPLOAD, Fault.CORRUPT_UPLOAD);

    enum Kind {
        KILL_STORE,
        PAUSE_STORE,
        STORE_ERRORS,
        UNANSWERED_UPLOADS,
        LATE_UPLOADS,
        UNMOUNT
    }

    private final Rig rig;

    StoreFaults(Rig rig) {
        this.rig = rig;
    }

    List<Kind> possible() {
        return List.copyOf(
                switch (rig.storeKind()) {
                    case S3 -> EnumSet.range(Kind.KILL_STORE, Kind.LATE_UPLOADS);
                    case MINIO, AZURE, GOOGLE -> EnumSet.range(Kind.STORE_ERRORS, Kind.LATE_UPLOADS);
                    case FILE -> EnumSet.of(Kind.UNMOUNT);
                });
    }

    void inject(Kind kind, Duration span, Random dice) {
        LocalStore store = rig.sandbox().store();
        Predicate<StoreCall> any = _ -> true;
        switch (kind) {
            case KILL_STORE -> {
                store.process().kill();
                sleepUninterruptibly(span.dividedBy(2));
                store.start();
            }
            case PAUSE_STORE -> {
                store.process().pause();
                sleepUninterruptibly(span);
                store.process().resume();
            }
            case STORE_ERRORS -> spoil(any, SHARE_OF_EACH_ERROR, ERRORS, span, dice);
            case UNANSWERED_UPLOADS -> spoil(StoreCall::isPut, SHARE_UNANSWERED, List.of(Fault.LOSE_REPLY), span, dice);
            case LATE_UPLOADS -> spoil(call -> !call.isGet(), SHARE_HELD, List.of(Fault.HOLD), span, dice);
            case UNMOUNT -> unmount(store.bucketFolder(), span);
        }
    }

    /** Its mark is all by which Cutline knows a folder to be mounted. */
    private static void unmount(Path folder, Duration span) {
        try {
            Path away = Files.move(folder.resolve(".cutline"), folder.resolve(".away"));
            sleepUninterruptibly(span);
            Files.move(away, folder.resolve(".cutline"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void spoil(Predicate<StoreCall> calls, double share, List<Fault> faults, Duration span, Random dice) {
        List<Rule> rules = faults.stream()
                .map(fault -> rig.proxy().inject(calls.and(_ -> dice.nextDouble() < share), fault))
                .toList();
        sleepUninterruptibly(span);
        rules.forEach(Rule::close);
    }
}
