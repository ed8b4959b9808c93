package cutline.mongo;

import com.mongodb.MongoException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The other members of a group, for a question that must not wait until it has a primary. Threads may share it. */
public final class OtherMembers {
    private final Supplier<List<Server>> members;
    private volatile @Nullable Server lastToAnswer;

    public OtherMembers(Supplier<List<Server>> members) {
        this.members = members;
    }

    /** The driver knows of members that have joined since the agent started, and the seeds have the hidden ones. */
    public static OtherMembers of(Member member, Member.Place place) {
        return new OtherMembers(() -> Stream.concat(
                        place.primary().client().getClusterDescription().getServerDescriptions().stream()
                                .filter(server -> server.isSecondary() || server.isPrimary())
                                .map(server -> server.getAddress().toString()),
                        Seeds.parse(place.seeds()).members().stream())
                .filter(host -> !host.equals(member.host()))
                .map(member::peer)
                .toList());
    }

    /** The first answer, or the first refusal. One that is down costs seconds, so whoever answered last is asked first. */
    public <T> T askAny(Function<Server, T> question) {
        MongoException unanswered = new MongoException("the group has no other member");
        for (Server peer : Stream.concat(Stream.ofNullable(lastToAnswer), members.get().stream())
                .distinct()
                .toList()) {
            try {
                T answer = question.apply(peer);
                lastToAnswer = peer;
                return answer;
            } catch (MongoException e) {
                if (!ServerErrors.isOutage(e)) {
                    throw e;
                }
                unanswered = e;
            }
        }
        throw unanswered;
    }
}
