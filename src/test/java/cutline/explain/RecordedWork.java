package cutline.explain;

import cutline.archive.Group;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Silence;
import cutline.hardware.Hardware;
import cutline.work.Cause;
import cutline.work.Moved;
import cutline.work.Spent;
import cutline.work.Strand;
import cutline.work.WorkKind;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** One operation in control tables of its own, with records that a test makes up. */
public final class RecordedWork {
    public static final String ID = "20270105-140307-3fa9c1";
    static final long BYTES = 100_000_000_000L;

    final ManualClock clock = new ManualClock();
    final Control control = new Control(new MemoryTable(clock), new Silence());

    private final Operation.Kind kind;
    private final Instant start = clock.now();

    RecordedWork(Operation.Kind kind) {
        this.kind = kind;
        control.operations().start(new Operation(ID, kind, "ann", start, new BsonDocument(), null));
    }

    /** Of 48 shards, in which {@code shard7-2} has a slow disk. */
    public static Explanation largeRestore() {
        RecordedWork restore = new RecordedWork(Operation.Kind.RESTORE);
        restore.host("config-0", 0)
                .then(WorkKind.STAGING, Cause.OTHERS, 420)
                .then(WorkKind.SWITCHING, Cause.SERVER, 10)
                .end();
        for (int member = 0; member < 144; member++) {
            String host = "shard" + member / 3 + "-" + member % 3;
            restore.member(host)
                    .then(WorkKind.WAITING, Cause.OTHERS, 5)
                    .then(WorkKind.BUILDING, Cause.COMPUTING, 100 + member)
                    .then(WorkKind.BUILDING, Cause.DISK, host.equals("shard7-2") ? 280 : 1)
                    .then(WorkKind.RESTARTING, Cause.SERVER, 10)
                    .end();
        }
        return restore.endAt(430);
    }

    /** Its name is its group's, a dash and a number. */
    Host host(String name, double begins) {
        return new Host(name, begins, List.of());
    }

    Host member(String name) {
        return member(name, 0);
    }

    Host member(String name, double begins) {
        String group = groupOf(name).name();
        return new Host(name, begins, List.of(group + "-0", group + "-1", group + "-2"));
    }

    Explanation at(long seconds) {
        clock.sleep(Duration.ofSeconds(seconds).minus(Duration.between(start, clock.now())));
        return new Explanations(control).of(ID);
    }

    Explanation endAt(long seconds) {
        at(seconds);
        control.operations().finish(new Result(ID, kind, true, null, null, 0, 0));
        return at(seconds + 60);
    }

    static Group groupOf(String host) {
        String name = host.substring(0, host.indexOf('-'));
        return new Group(name, name, name, name.equals("config") ? Group.Role.CONFIG : Group.Role.SHARD);
    }

    final class Host {
        private final String name;
        private final double begins;
        private final List<String> peers;
        private List<WorkSpan> spans = List.of();
        private double shareDone = 1;

        private Host(String name, double begins, List<String> peers) {
            this.name = name;
            this.begins = begins;
            this.peers = peers;
        }

        Host then(WorkKind step, Cause cause, double seconds) {
            double from = spans.isEmpty() ? 0 : spans.getLast().end();
            spans = WorkSpans.append(spans, new WorkSpan(step, from, from + seconds, 0, Spent.allOn(cause, seconds)));
            return this;
        }

        void end() {
            write(null);
        }

        /** Its row says that it is at work, and will be written again in 3 s. */
        void goOn(double share) {
            shareDone = share;
            write(Duration.ofSeconds(3));
        }

        private void write(@Nullable Duration nextWithin) {
            Group group = groupOf(name);
            long total = group.leads() ? 0 : BYTES;
            Strand.Done done = new Strand.Done(Math.round(shareDone * (double) total), total);
            HostWork.rows(control, ID)
                    .put(
                            name,
                            new HostWork(
                                    name,
                                    group,
                                    start,
                                    start.plusMillis(Math.round(1000 * begins)),
                                    peers,
                                    Hardware.unmeasured(2),
                                    new HostWork.Tally(spans, 0, new Moved(0, 1, 2, 0, 0), done),
                                    nextWithin));
        }
    }
}
