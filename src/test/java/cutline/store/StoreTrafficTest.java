package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.store.StoreTraffic.Call;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StoreTrafficTest {
    @Test
    void countsEachRequestAndItsBytes() {
        StoreTraffic traffic = new StoreTraffic();
        ObjectStore store = traffic.counting(new MemoryStore());

        store.putIfAbsent("key", new byte[100]);
        store.get("key");
        store.get("absent");
        store.getRange("key", 90, 50);
        store.list("");
        store.listAfter("", "a", 1);
        store.delete("key");

        assertThat(Stream.of(Call.GET, Call.PUT, Call.LIST, Call.DELETE).map(traffic::requests))
                .containsExactly(3L, 1L, 2L, 1L);
        assertThat(traffic.bytesRead()).isEqualTo(110);
        assertThat(traffic.bytesWritten()).isEqualTo(100);
    }
}
