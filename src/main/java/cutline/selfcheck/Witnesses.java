package cutline.selfcheck;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.job.AgentContext;
import cutline.mongo.Connector;
import cutline.mongo.Member;
import cutline.mongo.MemberSettings;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The members whose word counts on what a group held, the nearest first. Members can differ, so one is not enough. */
record Witnesses(Function<String, Server> servers, List<String> hosts) {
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
        return among(members, own.host(), own::peer);
    }

    /** Those of a shard, for an agent of another group. */
    static Witnesses of(Connector connector, Shard shard) {
        Server primary = connector.primary(shard.seeds());
        String host = Fields.text(primary.run(Server.ADMIN, Server.command("hello"), PATIENCE), "me");
        return among(
                MemberSettings.of(primary, PATIENCE),
                host,
                each -> each.equals(host) ? primary : connector.direct(each));
    }

    private static Witnesses among(List<MemberSettings> members, String first, Function<String, Server> servers) {
        return new Witnesses(
                servers,
                members.stream()
                        .filter(member -> member.unlikeItsGroup().isEmpty())
                        .map(MemberSettings::host)
                        .sorted(Comparator.comparing(host -> !host.equals(first)))
                        .toList());
    }

    /** The first that has a snapshot of {@code time}. Throws {@link MongoException} if none does. */
    MemberSnapshot firstAt(ClusterTime time) {
        return hosts.stream()
                .flatMap(host -> ask(host, member -> new MemberSnapshot(member, time).readable()).stream())
                .findFirst()
                .orElseThrow(() -> new MongoException("no member can be read at " + time.describe()));
    }

    /**
     * The differences that every member which answers finds. Throws {@link MongoException} if there are some, and only
     * one member of several has answered.
     */
    <K, V> Map<K, V> agreeOn(ClusterTime time, Function<MemberSnapshot, Map<K, V>> differences) {
        return agreeOn(member -> differences.apply(new MemberSnapshot(member, time)), Math.min(2, hosts.size()));
    }

    /** The same for a question that any running member can answer. One that is left alone then speaks for the group. */
    <K, V> Map<K, V> agreeOnThePresent(Function<Server, Map<K, V>> differences) {
        return agreeOn(differences, 1);
    }

    private <K, V> Map<K, V> agreeOn(Function<Server, Map<K, V>> differences, int leastAnswers) {
        Map<K, V> common = null;
        int answers = 0;
        for (String host : hosts) {
            Optional<Map<K, V>> answer = ask(host, differences);
            if (answer.isPresent()) {
                answers++;
                common = common == null ? new HashMap<>(answer.get()) : common;
                common.keySet().retainAll(answer.get().keySet());
                if (common.isEmpty()) {
                    return common;
                }
            }
        }
        if (common == null || answers < leastAnswers) {
            throw new MongoException("too few of " + Units.some(hosts) + " can be compared with the store");
        }
        return common;
    }

    private <T> Optional<T> ask(String host, Function<Server, T> question) {
        try {
            return Optional.of(question.apply(servers.apply(host)));
        } catch (MongoException e) {
            LOG.debug("{} gave no answer", host, e);
            return Optional.empty();
        }
    }
}
