package cutline.cli;

import cutline.base.Refused;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Output;
import cutline.cli.output.Terminal;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Set;

/** The question that a command asks when it was not given {@code --yes}. */
final class Consent {
    private static final Set<String> YES = Set.of("y", "yes");

    private Consent() {}

    /** Shows {@code plan}, and returns only if the answer is yes. */
    static void require(Output output, String plan) {
        output.note(plan);
        try {
            if (!Terminal.isStandardInput() && System.in.available() == 0) {
                throw new WrongUsage("there is no terminal to ask on; add --yes to go ahead");
            }
            output.err().print("Go ahead? [y/N] ");
            output.err().flush();
            String answer = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
            if (answer == null || !YES.contains(answer.strip().toLowerCase(Locale.ROOT))) {
                throw new Refused("the answer was not yes, so nothing was changed");
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the answer; add --yes to go ahead", e);
        }
    }
}
