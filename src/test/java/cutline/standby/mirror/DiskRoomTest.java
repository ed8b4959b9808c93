package cutline.standby.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskRoomTest {

    @Test
    void theOldestCopiesGoUntilATwentiethOfTheDiskIsFree() {
        assertThat(DiskRoom.countToDrop(Collections.nCopies(20, 10L), 25, 1000)).isEqualTo(3);
    }

    @Test
    void aDroppedDatabaseStaysThoughItTakesMostOfTheDisk() {
        assertThat(DiskRoom.countToDrop(List.of(900L), 60, 1000)).isZero();
    }

    @Test
    void smallCopiesStayOnADiskThatSomethingElseHasFilled() {
        assertThat(DiskRoom.countToDrop(List.of(1L, 2L), 10, 1000)).isZero();
    }

    @Test
    void theLastCopyGoesFromAFullDisk() {
        assertThat(DiskRoom.countToDrop(List.of(900L), 0, 1000)).isEqualTo(1);
    }
}
