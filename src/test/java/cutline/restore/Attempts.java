package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Sandbox;
import org.bson.Document;

/** Restores that may be refused, by whichever route their options choose. */
final class Attempts {
    private Attempts() {}

    static Cli.Result restore(Sandbox sandbox, Snapshot to, String... options) {
        return sandbox.cli().run(ObjectArrays.concat(Rewinding.restore(to, "--yes", "--json"), options, String.class));
    }

    static void assertRefused(Cli.Result result, String... reasons) {
        assertThat(result.status()).as(result.toString()).isEqualTo(3);
        assertThat(result.json().getString("reason")).contains(reasons);
    }

    /** Restores to the time that {@code result} gives for undoing it. */
    static void undo(Sandbox sandbox, Document result, String... options) {
        String time = result.getString("reason").replaceFirst(".*To undo it, restore to (\\d+,\\d+).*", "$1");
        sandbox.cli()
                .json(ObjectArrays.concat(new String[] {"restore", "--yes", "--time", time}, options, String.class));
    }
}
