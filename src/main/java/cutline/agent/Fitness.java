package cutline.agent;

import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.job.Faults;
import cutline.mongo.Member;
import cutline.mongo.MemberSettings;
import cutline.mongo.MemberStatus;
import cutline.mongo.Server;
import cutline.mongo.ServerErrors;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Judges a real member by probing it. */
final class Fitness implements MemberFitness {
    private static final Duration TOO_FAR_BEHIND = Duration.ofSeconds(3);

    /** A member's view of its peers is up to a heartbeat old, so one bad reading takes no work away. */
    private static final Duration BENEFIT_OF_DOUBT = Duration.ofSeconds(2);

    private static final Duration SECOND_CHOICE_WAITS = Duration.ofMillis(400);
    private static final Duration WAIT_PER_SECOND_BEHIND = Duration.ofMillis(100);

    /** Longer than an agent takes to read the control rows without being woken. */
    private static final Duration UNTAGGED_WAITS = Duration.ofSeconds(7);

    private static final Duration PROBE = Duration.ofSeconds(2);
    private static final String NO_ANSWER = "its member does not answer";

    private final Member member;
    private final Clock clock;
    private volatile @Nullable MemberStatus status;
    private volatile String silence = NO_ANSWER;
    private Duration lastFit;
    private @Nullable BsonValue process;

    Fitness(Member member, Clock clock) {
        this.member = member;
        this.clock = clock;
        this.lastFit = clock.uptime();
    }

    /** True if the member has just come back, perhaps as part of another replica set. */
    boolean probe() {
        boolean wasAway = status == null;
        try {
            status = member.status();
            // A quick restart fails no probe.
            BsonValue now = member.server()
                    .run(Server.ADMIN, Server.command("hello"), PROBE)
                    .getDocument("topologyVersion")
                    .get("processId");
            wasAway |= !Objects.equals(now, process);
            process = now;
        } catch (MongoException e) {
            silence = ServerErrors.isRefusedLogin(e) ? Faults.describe(e) : NO_ANSWER;
            status = null;
        }
        if (problem().isEmpty()) {
            lastFit = clock.uptime();
        }
        return wasAway && status != null;
    }

    Optional<MemberStatus> status() {
        return Optional.ofNullable(status);
    }

    @Override
    public Optional<String> problem() {
        return setting().or(this::trouble);
    }

    /** The setting for which the member never gets work. */
    Optional<String> setting() {
        return status().flatMap(now -> now.unlikeItsGroup(now.host())).map(why -> "its member " + why);
    }

    /** Every member of its group but the arbiters. Empty while its own does not answer. */
    List<String> dataMembers() {
        return status().stream()
                .flatMap(now -> now.settings().stream())
                .filter(peer -> !peer.arbiter())
                .map(MemberSettings::host)
                .toList();
    }

    /** What keeps work from a member that could have it. */
    Optional<String> trouble() {
        MemberStatus now = status;
        if (now == null) {
            return Optional.of(silence);
        }
        if (!now.isReadable()) {
            return Optional.of("its member is in state " + now.state());
        }
        if (now.majorityApplied() == null) {
            return Optional.of("its member cannot reach a majority of its group that holds data");
        }
        return now.behindMajority().compareTo(TOO_FAR_BEHIND) >= 0
                ? Optional.of("its member is " + now.behindMajority().toSeconds() + " s behind its peers")
                : Optional.empty();
    }

    @Override
    public Optional<String> lastingProblem() {
        return problem().filter(_ -> clock.since(lastFit).compareTo(BENEFIT_OF_DOUBT) > 0);
    }

    /** Fresh secondaries go before stale ones, and the primary goes either first or last. A lone member waits for nobody. */
    @Override
    public Duration waitBeforeClaiming(boolean primaryFirst, Duration forBeingBusy) {
        MemberStatus now = status;
        if (now == null || now.peers().isEmpty()) {
            return Duration.ZERO;
        }
        Duration forRole = now.isPrimary() == primaryFirst ? Duration.ZERO : SECOND_CHOICE_WAITS;
        return forRole.plus(forBeingBusy)
                .plus(WAIT_PER_SECOND_BEHIND.multipliedBy(now.behindMajority().toSeconds()));
    }

    @Override
    public Duration waitForTagged(Map<String, String> tags) {
        return status().filter(now -> now.yieldsTo(tags)).isPresent() ? UNTAGGED_WAITS : Duration.ZERO;
    }
}
