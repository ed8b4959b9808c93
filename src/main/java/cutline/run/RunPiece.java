package cutline.run;

import java.util.function.Supplier;

/**
 * Every version in one range of keys.
 *
 * @param rawBytes about how much it decodes
 * @param versions to be called once; the piece holds memory until the result is closed
 */
public record RunPiece(KeyRange range, long rawBytes, Supplier<MergedVersions> versions) {}
