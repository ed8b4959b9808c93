package cutline.restore.files;

import cutline.restore.staging.StagingCopy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The {@link StagingCopy#marks} of one group's staging before it was filled, kept so that a moved database can be left out. */
public record CreatedCopies(long sharded, Map<String, Long> unshardedByDatabase) {
    static CreatedCopies of(List<StagingCopy> copies) {
        return new CreatedCopies(
                copies.stream()
                        .filter(copy -> copy.planned().isSharded())
                        .mapToLong(StagingCopy::marks)
                        .sum(),
                copies.stream()
                        .filter(copy -> !copy.planned().isSharded())
                        .collect(Collectors.toMap(copy -> copy.name().db(), StagingCopy::marks, Long::sum)));
    }

    long marksWithout(Set<String> moved) {
        return sharded
                + unshardedByDatabase.entrySet().stream()
                        .filter(each -> !moved.contains(each.getKey()))
                        .mapToLong(Map.Entry::getValue)
                        .sum();
    }
}
