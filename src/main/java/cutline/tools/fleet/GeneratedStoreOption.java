package cutline.tools.fleet;

import cutline.cli.input.Converters;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names a generated store. */
final class GeneratedStoreOption {
    @Option(names = "--store", required = true, paramLabel = "URL", description = "Such as s3://backups/generated.")
    String url = "";

    @Option(names = "--endpoint", paramLabel = "URL", description = "The store's server, unless it is its cloud's own.")
    @Nullable
    String endpoint;

    ObjectStore open() {
        return Stores.open(address());
    }

    ObjectStore create() {
        Stores.create(address());
        return open();
    }

    private StoreAddress address() {
        return Converters.read(url, text -> StoreAddress.parse(text, endpoint));
    }
}
