package cutline.mongo;

import com.mongodb.ServerAddress;
import com.mongodb.connection.ClusterDescription;
import com.mongodb.connection.ServerDescription;
import com.mongodb.selector.ServerSelector;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps to one router for as long as it answers. The driver would choose afresh for each command, and a
 * {@link RawCursor}'s {@code getMore} is a command that only the router which opened the cursor can serve.
 */
public final class SameServer implements ServerSelector {
    private @Nullable ServerAddress chosen;

    @Override
    public synchronized List<ServerDescription> select(ClusterDescription suitable) {
        List<ServerDescription> servers = suitable.getServerDescriptions();
        Optional<ServerDescription> server = servers.stream()
                .filter(each -> each.getAddress().equals(chosen))
                .findAny()
                .or(() -> servers.stream().findFirst());
        server.ifPresent(each -> chosen = each.getAddress());
        return server.stream().toList();
    }
}
