package cutline.rebuild;

import com.google.common.collect.Streams;
import cutline.archive.Fill;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.control.BuildChecks;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuiltFiles;
import cutline.filebuild.CollectionRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * What the first member to finish has built. Every other member must have the same digest, and a second fold the same sums.
 *
 * @param collections those that came by files
 */
public record BuiltSums(Group group, ClusterTime time, String digest, List<BuildChecks.Built> collections) {
    public static BuiltSums of(String operation, Group group, BuildRequest request, BuiltFiles built) {
        Map<String, UUID> stored = Objects.requireNonNull(request.outline()).collections().stream()
                .collect(Collectors.toMap(
                        entry -> entry.db() + "." + entry.name(),
                        entry -> entry.first().uuid()));
        List<BuildChecks.Built> sums = Streams.zip(
                        request.collections().stream(), built.collections().stream(), (asked, files) -> {
                            CollectionRequest.Source source = Objects.requireNonNull(asked.source());
                            UUID uuid = Objects.requireNonNull(stored.get(source.db() + "." + source.collection()));
                            // Sums are found by this name, and a restore's check of the same collection may still be
                            // open.
                            UUID name = UUID.nameUUIDFromBytes((operation + uuid).getBytes(StandardCharsets.UTF_8));
                            Fill fill = new Fill(
                                    Fill.digests(source.erased()),
                                    Fill.ADVICE,
                                    operation,
                                    name,
                                    null,
                                    request.time(),
                                    uuid,
                                    List.of(group),
                                    null,
                                    null);
                            return new BuildChecks.Built(
                                    asked.name(), fill, files.sum().orElseThrow());
                        })
                .toList();
        return new BuiltSums(group, request.time(), built.digest(), sums);
    }
}
