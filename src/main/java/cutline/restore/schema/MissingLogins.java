package cutline.restore.schema;

import com.google.common.collect.Sets;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.past.ClusterAt;
import cutline.restore.plan.Request;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/**
 * Names the logins that a restore without {@code --users} leaves a cluster without.
 *
 * @param expected those of the time restored. None for a part of the cluster's own data, which nobody takes for a rebuild
 */
public record MissingLogins(Set<String> expected) {
    private static final int MOST_IN_A_RESULT = 50;

    public static MissingLogins of(Request request, ClusterAt past) {
        if (request.users()
                || (request.from() == null && !request.scope().wholeButForExceptions())
                || request.scope().as() != null) {
            return new MissingLogins(Set.of());
        }
        try {
            return new MissingLogins(AccountTables.at(past).usersOfOthers());
        } catch (Failure unreadable) {
            return new MissingLogins(Set.of()); // Damage to what is not being restored must not stop a restore.
        }
    }

    /** {@code live} are the target's documents in {@code admin.system.users}. */
    public Set<String> among(List<BsonDocument> live) {
        return Sets.difference(
                expected, AccountTables.of(live, List.of()).users().keySet());
    }

    public Optional<String> remark(List<BsonDocument> live) {
        Set<String> missing = among(live);
        return missing.isEmpty()
                ? Optional.empty()
                : Optional.of("This cluster lacks " + Units.count(missing.size(), "login")
                        + " of that time, which only --users restores: "
                        + missing.stream().limit(MOST_IN_A_RESULT).collect(Collectors.joining(", "))
                        + (missing.size() > MOST_IN_A_RESULT ? " and others." : "."));
    }
}
