package cutline.checker.rules;

import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.Loss;
import cutline.checker.record.Operation;
import cutline.checker.record.Outage;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Some fault is nearly always under way. It excuses a failed read only if the read's reason names what that fault broke. */
record FailedReadRules(History history, Verdict verdict) {
    private static final Set<String> READS =
            Set.of("list", "get", "export", "history", "find", "diff", "changes", "conflicts");

    private static final Pattern BLAMES_STORE = Pattern.compile("cannot .* in (\\w+://.* at http|file://)");
    private static final Pattern BLAMES_MONGODB =
            Pattern.compile("MongoDB did not answer|MongoDB hung up|to check the cluster|no mongos");

    /** An election can follow a member's return, and a driver takes a heartbeat to notice either. */
    private static final Duration AFTERMATH = Duration.ofSeconds(20);

    void check() {
        history.all(Command.class).stream()
                .filter(command -> READS.contains(command.verb()) && command.status() == Command.FAILED)
                .forEach(read -> verdict.require(Promise.READS, isExcused(read), read::toString));
    }

    private boolean isExcused(Command read) {
        String reason = read.text("reason") + read.messages();
        if (BLAMES_STORE.matcher(reason).find() && meets(read, Outage::hitsStore)) {
            return true;
        }
        if (BLAMES_MONGODB.matcher(reason).find() && !read.arguments().contains("--from")) {
            return meets(read, Outage::hitsMongoDb) || meetsRestart(read);
        }
        return history.all(Loss.class).stream()
                .anyMatch(loss -> loss.overlaps(read) || loss.objects().stream().anyMatch(reason::contains));
    }

    private boolean meets(Command read, Predicate<Outage> relevant) {
        return history.all(Outage.class).stream()
                .filter(relevant)
                .anyMatch(outage -> overlaps(read, outage.from(), outage.until()));
    }

    private boolean meetsRestart(Command read) {
        return history.all(Operation.class).stream()
                .filter(operation -> operation.request().verb().equals("restore"))
                .filter(restore -> restore.request().arguments().stream().noneMatch(Set.of("load", "rewind")::contains))
                .anyMatch(restore -> overlaps(
                        read, restore.request().started(), restore.outcome().ended()));
    }

    private static boolean overlaps(Command read, Instant from, Instant until) {
        return read.ended().isAfter(from) && read.started().isBefore(until.plus(AFTERMATH));
    }
}
