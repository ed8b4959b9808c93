package cutline.lab;

/** A subcommand of {@code cutline lab} that only a checkout has. Each is listed as a service in the jar of the tools. */
public interface LabTool {}
