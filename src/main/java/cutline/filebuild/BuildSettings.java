package cutline.filebuild;

import cutline.filebuild.peers.PeerSettings;
import org.jspecify.annotations.Nullable;

/**
 * What may differ between the members of a group.
 *
 * @param compressor the member's {@code block_compressor} for collections: {@code snappy}, {@code zstd} or {@code none}
 * @param threads 0 for the processor budget of this machine
 * @param memoryBytes 0 for the memory budget of this machine
 * @param peers null to build alone
 */
public record BuildSettings(
        String compressor,
        int threads,
        long memoryBytes,
        @Nullable PeerSettings peers) {
    public BuildSettings(String compressor, int threads, long memoryBytes) {
        this(compressor, threads, memoryBytes, null);
    }

    public static BuildSettings of(String compressor) {
        return new BuildSettings(compressor, 0, 0);
    }

    public BuildSettings among(@Nullable PeerSettings newPeers) {
        return new BuildSettings(compressor, threads, memoryBytes, newPeers);
    }
}
