package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.UUID;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every kind of collection is rewound on each release, and the rewind is undone. */
final class RewindEveryKindIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void rewindsEveryKindAndUndoes(String version) {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1).version(version));
        Menagerie menagerie = new Menagerie(sandbox.cluster());
        menagerie.create();
        Rewinding zoo = new Rewinding(Rewinding.backedUp(sandbox), Menagerie.DB);
        Snapshot created = zoo.remember();
        UUID hashed = zoo.uuid("hashed");
        UUID indexed = zoo.uuid("indexed");
        menagerie.evolve();
        menagerie.wreck();
        Snapshot wrecked = zoo.remember();

        String remarks = zoo.rewindTo(created);

        assertThat(zoo.uuid("hashed")).isEqualTo(hashed);
        assertThat(zoo.uuid("indexed")).isEqualTo(indexed);
        zoo.undo(remarks);
        zoo.restoring().assertHolds(wrecked);
    }
}
