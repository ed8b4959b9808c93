package cutline.checker.fault;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.checker.record.History;
import cutline.checker.rules.Verdict;
import cutline.store.ObjectStore;
import cutline.store.server.FaultyStoreProxy;
import cutline.store.server.LocalStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreTapTest {
    private static final String PLUG = "groups/g/log/slots/000000000001";
    private static final String BOOKMARK = "copy/read-back/";

    @Test
    void aCopyMayDeleteItsBookmarksButNoPlug(@TempDir Path folder) throws IOException {
        Path buckets = folder.resolve("buckets");
        try (LocalStore server = new LocalStore(buckets);
                FaultyStoreProxy proxy = new FaultyStoreProxy(server.endpoint());
                ObjectStore store = LocalStore.connect(proxy.endpoint(), "second");
                History history = new History(folder.resolve("history.log"))) {
            StoreTap tap = new StoreTap(proxy, buckets);
            for (String key : List.of(BOOKMARK + PLUG, PLUG)) {
                store.putIfAbsent(key, new byte[0]);
                store.delete(key);
            }
            store.putIfAbsent(BOOKMARK + "groups/g/log/links/1", new byte[0]);

            tap.recordInto(history);

            assertThat(Verdict.of(history, Duration.ofMinutes(1), false).violations())
                    .singleElement()
                    .extracting(Verdict.Violation::evidence)
                    .asString()
                    .contains("was deleted", "/second/" + PLUG);
        }
    }
}
