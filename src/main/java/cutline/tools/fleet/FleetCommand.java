package cutline.tools.fleet;

import cutline.lab.LabTool;
import picocli.CommandLine.Command;

/** {@code cutline lab fleet}. */
@Command(
        name = "fleet",
        description = "Wire, load and measure a cluster on many hosts.",
        subcommands = {
            WireCommand.class,
            GenerateCommand.class,
            CheckCommand.class,
            AdminCommand.class,
            FloodCommand.class,
            WatchCommand.class,
            TimelineCommand.class
        })
public final class FleetCommand implements LabTool {}
