package cutline.run;

import java.util.List;
import java.util.function.Supplier;

/**
 * Every version in one range of keys.
 *
 * @param rawBytes about how much it decodes
 * @param versions to be called once; the piece holds memory until the result is closed
 * @param ofSources the same for each of the collection's {@link SourceRuns}, in their keys
 */
public record RunPiece(
        KeyRange range, long rawBytes, Supplier<MergedVersions> versions, List<Supplier<MergedVersions>> ofSources) {}
