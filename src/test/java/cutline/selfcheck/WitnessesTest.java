package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WitnessesTest {
    @Test
    void theOnlyMemberThatIsUpSpeaksForTheGroupsPresentCatalog() {
        Witnesses members = new Witnesses(
                host -> {
                    if (host.equals("down")) {
                        throw new MongoException("no answer");
                    }
                    return null;
                },
                List.of("up", "down"));
        Map<String, String> differences = Map.of("shop.orders", "an index");

        assertThat(members.agreeOnThePresent(_ -> differences)).isEqualTo(differences);
        assertThatThrownBy(() -> members.agreeOn(ClusterTime.MIN, _ -> differences))
                .isInstanceOf(MongoException.class);
    }
}
