package cutline.standby.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Group;
import java.util.List;
import org.junit.jupiter.api.Test;

class PairingTest {
    private static final Group A = new Group("1", "a", "a", Group.Role.SHARD);
    private static final Group B = new Group("2", "b", "b", Group.Role.SHARD);

    @Test
    void aShardKeepsItsNameIfItCan() {
        assertThat(Pairing.extend(List.of(), List.of(A, B), List.of("b", "c")))
                .containsExactlyInAnyOrder(new Pairing(B, "b", true), new Pairing(A, "c", true));
    }

    @Test
    void theMirrorOfARemovedShardIsKeptForEarlierTimes() {
        List<Pairing> known = List.of(new Pairing(A, "x", true));

        assertThat(Pairing.extend(known, List.of(B), List.of("x", "y")))
                .containsExactly(new Pairing(A, "x", false), new Pairing(B, "y", true));
        assertThatThrownBy(() -> Pairing.extend(known, List.of(B), List.of("x")))
                .isInstanceOf(Obstacle.class)
                .hasMessageContaining("no shard left for the source's b");
    }
}
