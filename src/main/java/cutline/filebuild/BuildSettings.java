package cutline.filebuild;

import cutline.filebuild.peers.PeerGroup;
import org.jspecify.annotations.Nullable;

/**
 * What may differ between the members of a group.
 *
 * @param compressor the member's {@code block_compressor} for collections: {@code snappy}, {@code zstd} or {@code none}
 * @param threads 0 for the processor budget of this machine
 * @param memoryBytes 0 for the memory budget of this machine
 * @param peers null to download alone
 */
public record BuildSettings(
        String compressor,
        int threads,
        long memoryBytes,
        @Nullable PeerGroup peers) {
    public static BuildSettings of(String compressor) {
        return new BuildSettings(compressor, 0, 0, null);
    }

    public BuildSettings sharingWith(@Nullable PeerGroup group) {
        return new BuildSettings(compressor, threads, memoryBytes, group);
    }
}
