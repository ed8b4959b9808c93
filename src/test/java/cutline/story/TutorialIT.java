package cutline.story;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.kit.Mongosh;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Folders;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Types the commands of docs/tutorial.md, answers each question with y, and compares the output with the page. */
class TutorialIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    // Each step has a shell of its own, which takes over the variables of the one before.
    private static final String SHELL = """
            exec 2>&1
            cd "$1" && touch variables && source ./variables
            set -e
            eval "$2" <<<y
            export -p >variables
            """;

    @Test
    void everyCommandPrintsWhatThePageShows() {
        Path folder = LAB.newFolder();
        LAB.closing(() -> LAB.cli().run("sandbox", "down", "--dir", folder + "/cluster"));
        String path = String.join(
                ":",
                Checkout.launcher().getParent().toString(),
                Mongosh.PROGRAM.getParent().toString(),
                System.getenv("PATH"));
        Cli bash = Cli.of(Path.of("bash"), new Mongosh(LAB.newFolder()).setUp(), LAB.newFolder())
                .with("PATH", path);
        Transcript page = new Transcript(Folders.read(Checkout.root().resolve("docs/tutorial.md")));

        assertThat(page.steps()).isNotEmpty();
        for (Transcript.Step step : page.steps()) {
            Cli.Result result = bash.run("-c", SHELL, "tutorial", folder.toString(), page.typed(step));
            // A terminal would echo the answer.
            String printed = result.succeeded().out().replace("[y/N] ", "[y/N] y\n");
            assertThat(page.missingFrom(printed, step)).as(printed).isEmpty();
        }
    }
}
