package cutline.restore.rewind;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Records;
import cutline.control.Sealing;
import cutline.restore.rewind.Rewriter.Pass;
import cutline.run.Key;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RewritePositionTest {
    private static final String ID = "alice@example.com";

    private final Sealing.Keyset key = Sealing.Keyset.newPrivate();
    private final Sealing sealing = new Sealing(key::publicPart, () -> key);

    @Test
    void onlyASuccessorSeesTheIdThatARewindHasReached() {
        RewritePosition reached =
                new RewritePosition(Pass.PUT, Key.of(new UUID(1, 2), ID.getBytes(StandardCharsets.UTF_8)));

        byte[] saved = Records.toBytes(reached.sealed(sealing));

        assertThat(new String(saved, StandardCharsets.ISO_8859_1)).doesNotContain(ID);
        assertThat(Records.fromBytes(saved, RewritePosition.Saved.class).open(sealing))
                .isEqualTo(reached);
    }
}
