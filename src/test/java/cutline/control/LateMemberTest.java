package cutline.control;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Group;
import cutline.base.ClusterTime;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LateMemberTest {
    private final List<LateMember> late = IntStream.rangeClosed(1, 18)
            .mapToObj(number -> new LateMember(
                    "r1",
                    new Group("id" + number, "s" + number, "s" + number, Group.Role.SHARD),
                    "db" + number,
                    ClusterTime.MIN,
                    ClusterTime.MIN,
                    LateMember.Step.BUILDING,
                    Duration.ofSeconds(number),
                    Duration.ofHours(20 - number)))
            .toList();

    @Test
    void manyShareTheirWorstFiguresAndTheMostUrgentAreNamed() {
        assertThat(LateMember.describe(late, 3))
                .isEqualTo("18 members (the longest build has about 18s left; the shortest oplog has about 2h):"
                        + " db18 of s18, db17 of s17, db16 of s16 and 15 more");
        assertThat(LateMember.describe(late, late.size())).endsWith("db2 of s2, db1 of s1");
    }

    @Test
    void oneIsDescribedInFull() {
        assertThat(LateMember.describe(late.subList(0, 1), 3))
                .isEqualTo("db1 of s1 (its build has about 1s left; the oplog has about 19h)");
    }
}
