package cutline.store;

import cutline.store.server.Fault;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

class GoogleContractIT extends CloudContract {
    private static GoogleStandIn google;

    @BeforeAll
    static void start() throws IOException {
        google = new GoogleStandIn();
    }

    @AfterAll
    static void stop() {
        google.close();
    }

    @Override
    StoreAddress bucket() {
        return StoreAddress.parse(GoogleStandIn.BUCKET, google.endpoint());
    }

    @Override
    ObjectStore client(StoreAddress address) {
        return new GoogleStore(
                address,
                new GoogleClients(
                        name -> Optional.of(GoogleStandIn.TOKEN).filter(_ -> name.equals(GoogleClients.ACCESS_TOKEN))));
    }

    @Override
    Fault throttling() {
        return new Fault.Answer(429, "TooManyRequests");
    }
}
