package cutline.agent;

import com.google.common.collect.Sets;
import com.mongodb.MongoException;
import cutline.base.Parallel;
import cutline.mongo.Connector;
import cutline.mongo.ReplicaSetConfig;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonInt32;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that a forced reconfig has made the agent's member a copy of its group. The copy keeps the group's id and its
 * past, just like the survivor of a disaster. The difference is that the members it left still have a configuration without it.
 */
final class SplitWatch {
    private static final Logger LOG = LoggerFactory.getLogger(SplitWatch.class);
    private static final Duration PROBE = Duration.ofSeconds(3);

    private final String address;
    private final Function<String, Config> configs;
    private @Nullable Config last;
    private volatile @Nullable Config original;

    /** A replica set's configuration, as one member has it. */
    record Config(String id, Set<String> hosts, boolean forced) {
        static Config of(Server member) {
            ReplicaSetConfig config = ReplicaSetConfig.of(member, PROBE);
            return new Config(
                    config.id(),
                    new HashSet<>(config.hosts(_ -> true)),
                    config.document().getNumber("term", new BsonInt32(-1)).longValue() < 0);
        }

        boolean isApartFrom(Config other) {
            return id.equals(other.id) && Collections.disjoint(hosts, other.hosts);
        }
    }

    SplitWatch(Connector connector, String address) {
        this(address, host -> Config.of(connector.direct(host)));
    }

    SplitWatch(String address, Function<String, Config> configs) {
        this.address = address;
        this.configs = configs;
    }

    /** Asks the member, and says what has become of it if it is split off. What was read from it before is sound if it is not. */
    synchronized Optional<String> look() {
        Config now = configs.apply(address);
        Config left = original;
        if (left != null) {
            original = now.isApartFrom(left) ? left : null;
        } else if (last != null && now.forced()) {
            findOriginal(last.hosts(), now);
        }
        last = now;
        return found();
    }

    /** The same for an agent that may have started after the split, and is told by others who the members were. */
    synchronized Optional<String> lookAmong(Supplier<Set<String>> formerMembers) {
        if (look().isEmpty() && last != null && last.forced()) {
            findOriginal(formerMembers.get(), last);
        }
        return found();
    }

    private void findOriginal(Set<String> formerMembers, Config now) {
        Set<String> dropped = Sets.difference(formerMembers, now.hosts());
        original = Parallel.map(dropped.size() + 1, dropped, this::ask).stream()
                .flatMap(Optional::stream)
                .filter(now::isApartFrom)
                .findAny()
                .orElse(null);
    }

    /** As of the last look. */
    Optional<String> found() {
        return Optional.ofNullable(original)
                .map(group -> "its member was split off from the group at "
                        + group.hosts().stream().sorted().collect(Collectors.joining(", "))
                        + " and is now a copy of it; stop this agent");
    }

    /** Throws if the member is split off, or cannot be asked. */
    void requireWhole() {
        look().ifPresent(why -> {
            throw new MongoException(why);
        });
    }

    private Optional<Config> ask(String formerPeer) {
        try {
            return Optional.of(configs.apply(formerPeer));
        } catch (MongoException gone) {
            LOG.debug("{} does not answer", formerPeer, gone);
            return Optional.empty();
        }
    }
}
