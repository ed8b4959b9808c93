package cutline.cli;

import cutline.archive.Hold;
import cutline.cli.input.WrongUsage;
import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code backup} that name it, and keep it for longer. */
final class HoldOptions {
    private static final Pattern LIKE_AN_ID = Pattern.compile("\\d{8}-\\d{6}-.*");

    @Option(names = "--label", paramLabel = "NAME", description = "A name to give in place of its id.")
    @Nullable
    String label;

    @Option(names = "--keep", paramLabel = "SPAN", description = "Keep it this long, whatever --retain says, like 1y.")
    @Nullable
    String keep;

    @Nullable
    Hold hold() {
        String name = label == null ? null : ShortName.of("--label", label);
        if (name != null && LIKE_AN_ID.matcher(name).matches()) {
            throw new WrongUsage("the label '" + name + "' could be taken for a backup's id; choose another");
        }
        Duration span = KeepOptions.span(keep, Duration.ZERO);
        return name == null && span.isZero() ? null : new Hold(name, span);
    }
}
