package cutline.filebuild;

/**
 * What may differ between the members of a group.
 *
 * @param compressor the member's {@code block_compressor} for collections: {@code snappy}, {@code zstd} or {@code none}
 * @param threads 0 for the processor budget of this machine
 * @param memoryBytes 0 for the memory budget of this machine
 */
public record BuildSettings(String compressor, int threads, long memoryBytes) {
    public static BuildSettings of(String compressor) {
        return new BuildSettings(compressor, 0, 0);
    }
}
