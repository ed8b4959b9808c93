package cutline.lab;

import cutline.lab.fleet.FleetCommand;
import picocli.CommandLine.Command;

/** {@code cutline lab}. */
@Command(
        name = "lab",
        description = "Example data and traffic, an independent comparison, the demo and the benchmark.",
        subcommands = {
            SeedCommand.class,
            LoadCommand.class,
            CaptureCommand.class,
            CompareCommand.class,
            DemoCommand.class,
            FleetCommand.class,
            LatencyCommand.class,
            BenchCommand.class
        })
public final class LabCommand {}
