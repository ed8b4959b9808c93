package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.store.StoreAddress;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** It only works out addresses, and opens no store. */
class ForgottenEndpointTest {
    private static final StoreAddress SOURCE = StoreAddress.parse("s3://backups/prod", "127.0.0.1:9000");

    @ParameterizedTest
    @CsvSource({", http://127.0.0.1:9000", "' ', http://127.0.0.1:9000", "127.0.0.1:9001, http://127.0.0.1:9001", "aws,"
    })
    void aStandbysNextStoreIsOnItsSourcesServerUnlessAnotherIsNamed(String typed, String used) {
        StoreOption resume = new StoreOption();
        resume.url = "s3://other/prod";
        resume.endpoint = typed;

        assertThat(resume.fromBeside(SOURCE).endpoint()).isEqualTo(used);

        PromoteCommand promote = new PromoteCommand();
        promote.url = resume.url;
        promote.endpoint = typed;

        assertThat(promote.ownEndpoint(Optional.empty(), SOURCE)).isEqualTo(used == null ? typed : used);
    }
}
