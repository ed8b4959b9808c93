package cutline.mongo;

/** An entry of {@code config.shards}. {@code seeds} is its {@code name/host:port,…} string. */
public record Shard(String name, String seeds, boolean draining) {
    public String setName() {
        return seeds.substring(0, seeds.indexOf('/'));
    }
}
