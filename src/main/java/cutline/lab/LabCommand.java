package cutline.lab;

import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;

/** {@code cutline lab}. */
@Command(
        name = "lab",
        description = "Example data and traffic, an independent comparison, and the demo.",
        modelTransformer = LabCommand.AddTools.class,
        subcommands = {
            SeedCommand.class,
            LoadCommand.class,
            CaptureCommand.class,
            CompareCommand.class,
            DemoCommand.class
        })
public final class LabCommand {
    static final class AddTools implements IModelTransformer {
        @Override
        public CommandSpec transform(CommandSpec lab) {
            ServiceLoader.load(LabTool.class).forEach(tool -> lab.addSubcommand(null, new CommandLine(tool)));
            return lab;
        }
    }
}
