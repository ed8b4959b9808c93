package cutline.lab;

import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** {@code cutline lab}. */
@Command(
        name = "lab",
        description = "Example data and traffic, an independent comparison, and the demo.",
        subcommands = {
            SeedCommand.class,
            LoadCommand.class,
            CaptureCommand.class,
            CompareCommand.class,
            DemoCommand.class
        })
public final class LabCommand {
    public static void addTools(CommandLine lab) {
        ServiceLoader.load(LabTool.class).forEach(lab::addSubcommand);
    }
}
