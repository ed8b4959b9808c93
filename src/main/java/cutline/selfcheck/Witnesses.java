package cutline.selfcheck;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.job.AgentContext;
import cutline.mongo.Member;
import cutline.mongo.MemberSettings;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The members whose word counts on what a group held, the agent's own first. Members can differ, so one is not enough. */
record Witnesses(Member own, List<String> hosts) {
    private static final Logger LOG = LoggerFactory.getLogger(Witnesses.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    static Witnesses of(AgentContext context) {
        Member own = context.member();
        List<MemberSettings> members;
        try {
            members = MemberSettings.of(own.server(), PATIENCE);
        } catch (MongoException _) {
            members = MemberSettings.of(context.place().primary(), PATIENCE);
        }
        return new Witnesses(
                own,
                members.stream()
                        .filter(member -> member.unlikeItsGroup().isEmpty())
                        .map(MemberSettings::host)
                        .sorted(Comparator.comparing(host -> !host.equals(own.host())))
                        .toList());
    }

    /** The first that has a snapshot of {@code time}. Throws {@link MongoException} if none does. */
    MemberSnapshot firstAt(ClusterTime time) {
        return hosts.stream()
                .flatMap(host -> ask(host, time, MemberSnapshot::readable).stream())
                .findFirst()
                .orElseThrow(() -> new MongoException("no member can be read at " + time.describe()));
    }

    /**
     * The differences that every member which answers finds. Throws {@link MongoException} if there are some, and only
     * one member of several has answered.
     */
    <K, V> Map<K, V> agreeOn(ClusterTime time, Function<MemberSnapshot, Map<K, V>> differences) {
        Map<K, V> common = null;
        int answers = 0;
        for (String host : hosts) {
            Optional<Map<K, V>> answer = ask(host, time, differences);
            if (answer.isPresent()) {
                answers++;
                common = common == null ? new HashMap<>(answer.get()) : common;
                common.keySet().retainAll(answer.get().keySet());
                if (common.isEmpty()) {
                    return common;
                }
            }
        }
        if (common == null || answers < Math.min(2, hosts.size())) {
            throw new MongoException("too few members can be read at " + time.describe());
        }
        return common;
    }

    private <T> Optional<T> ask(String host, ClusterTime time, Function<MemberSnapshot, T> question) {
        try {
            return Optional.of(question.apply(new MemberSnapshot(own.peer(host), time)));
        } catch (MongoException e) {
            LOG.debug("{} gave no answer", host, e);
            return Optional.empty();
        }
    }
}
