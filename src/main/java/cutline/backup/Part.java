package cutline.backup;

import cutline.archive.Base;
import cutline.base.ClusterTime;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a group's holder leaves in its lease for the leader.
 *
 * @param base null if the group needed no new image
 * @param readyAt no earlier than any chunk, or than any write that the group had acknowledged when the backup began
 * @param omissions see {@link Omissions}
 * @param exclusions the version of the excluded names when the part began
 * @param lookedThrough see {@link LateLook}
 * @param earlier see {@link cutline.image.ImageState}
 * @param allLogged true if {@code base} can hold no change that went round the log
 */
public record Part(
        @Nullable Base base,
        ClusterTime readyAt,
        List<String> omissions,
        long exclusions,
        ClusterTime lookedThrough,
        @Nullable Base earlier,
        @Nullable Boolean allLogged) {
    List<Base> bases() {
        return Stream.concat(Stream.ofNullable(earlier), Stream.ofNullable(base))
                .toList();
    }
}
