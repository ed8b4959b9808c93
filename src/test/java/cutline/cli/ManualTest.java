package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The manual names only commands and options that exist, and messages name only its pages and topics. */
class ManualTest {
    // The marker of a store begins "cutline store,", and is no command.
    private static final Pattern COMMAND =
            Pattern.compile("(?m)(?:^ *|`|\\$ |\\$\\()cutline (?!store,)([a-z][^`|#;)\n]*)");
    private static final Pattern OPTION = Pattern.compile("--[a-z-]+");
    private static final Pattern PAGE = Pattern.compile("(?:'([A-Z][^']+)' in )?(docs/[a-z-]+\\.md)");

    @Test
    void everyCommandAndOptionInTheManualExists() throws IOException {
        CommandLine root = Main.commandLine("");
        List<MatchResult> commands = found(COMMAND, "README.md", "docs");
        List<String> unknown = new ArrayList<>();
        for (MatchResult line : commands) {
            CommandLine command = root;
            for (String word : line.group(1).split(" ", -1)) {
                command = command.getSubcommands().getOrDefault(word, command);
                if (command.equals(root)
                        || (OPTION.matcher(word).matches()
                                && command.getCommandSpec().findOption(word) == null)) {
                    unknown.add(word + " in " + line.group());
                }
            }
        }
        assertThat(commands).isNotEmpty();
        assertThat(unknown).isEmpty();
    }

    @Test
    void everyPageAndTopicThatAMessageNamesExists() throws IOException {
        assertThat(found(PAGE, "src/main/java", "packaging")).isNotEmpty().allSatisfy(named -> {
            String page = Folders.read(Checkout.root().resolve(named.group(2)));
            assertThat(page).contains(Objects.toString(named.group(1), ""));
        });
    }

    private static List<MatchResult> found(Pattern pattern, String... places) throws IOException {
        List<MatchResult> found = new ArrayList<>();
        for (String place : places) {
            try (Stream<Path> files = Files.walk(Checkout.root().resolve(place))) {
                files.filter(Files::isRegularFile)
                        .flatMap(file -> pattern.matcher(Folders.read(file)).results())
                        .forEach(found::add);
            }
        }
        return found;
    }
}
