package cutline.cli;

import com.google.common.io.Resources;
import cutline.base.Io;
import cutline.cli.input.Converters;
import cutline.cli.output.Output;
import cutline.cli.output.PrintableWriter;
import cutline.cli.output.StandardOut;
import cutline.lab.LabCommand;
import cutline.lab.SandboxCommand;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ScopeType;

/** The {@code cutline} command. */
@Command(
        name = "cutline",
        description = "Backs up a sharded MongoDB cluster and restores it to any second.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.Release.class,
        scope = ScopeType.INHERIT,
        usageHelpWidth = 100,
        usageHelpAutoWidth = true,
        sortOptions = false)
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            // Setting up and backing up
            RolesCommand.class,
            InitCommand.class,
            AgentCommand.class,
            BackupCommand.class,
            WaitCommand.class,
            CancelCommand.class,

            // Restoring
            RestoreCommand.class,
            UndoCommand.class,
            RebuildCommand.class,
            ConflictsCommand.class,
            ResumeTtlCommand.class,
            AcceptDirtyCommand.class,
            StandbyCommand.class,
            PromoteCommand.class,

            // Looking into the past
            ChangesCommand.class,
            DiffCommand.class,
            FindCommand.class,
            GetCommand.class,
            HistoryCommand.class,
            OpenCommand.class,
            ExportCommand.class,
            DescribeCommand.class,

            // Looking after the store
            VerifyCommand.class,
            DrillCommand.class,
            WithdrawCommand.class,
            ForgetCommand.class,
            DeleteCommand.class,
            PruneCommand.class,
            CopyCommand.class,
            KeyCommand.class,
            UninstallCommand.class,

            // Watching
            StatusCommand.class,
            ListCommand.class,
            EventsCommand.class,
            ExplainCommand.class,
            DoctorCommand.class,

            // The directory server
            StoreCommand.class,

            // Trying it out
            SandboxCommand.class,
            LabCommand.class,

            // Help
            CompletionCommand.class,
            CommandLine.HelpCommand.class);
    private static final Set<String> ABOUT_OTHER_COMMANDS = Set.of("help", "completion");

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    public static void main(String[] args) {
        HeadStart.begin(args);
        System.exit(run(
                new PrintWriter(System.out, true, StandardCharsets.UTF_8),
                new PrintWriter(System.err, true, StandardCharsets.UTF_8),
                args));
    }

    /** Runs one command in this process and returns its exit status. */
    public static int run(PrintWriter out, PrintWriter err, String... args) {
        return run(commandLine(args.length == 0 ? "" : args[0]), out, err, args);
    }

    /** Picocli takes long to read every command's annotations, so it gets only the named command if that will do. */
    static CommandLine commandLine(String firstWord) {
        List<Class<?>> named = COMMANDS.stream()
                .filter(type -> type.getAnnotation(Command.class).name().equals(firstWord))
                .toList();
        CommandLine root = new CommandLine(new Main());
        (named.isEmpty() || ABOUT_OTHER_COMMANDS.contains(firstWord) ? COMMANDS : named).forEach(root::addSubcommand);
        Optional.ofNullable(root.getSubcommands().get("lab")).ifPresent(LabCommand::addTools);
        Optional.ofNullable(root.getSubcommands().get("forget")).ifPresent(StoreOption::hideOtherStores);
        return root;
    }

    static int run(CommandLine command, PrintWriter out, PrintWriter err, String... args) {
        StandardOut standardOut = new StandardOut(out, args);
        PrintWriter standardError = new PrintableWriter(err);
        Errors errors = new Errors(standardOut, standardError);
        Converters.register(command);
        CommandLine.IExecutionStrategy execution = command.getExecutionStrategy();
        command.setExecutionStrategy(parsed -> {
            ClusterOption.passDown(parsed);
            return execution.execute(parsed);
        });
        command.setOut(standardOut)
                .setErr(standardError)
                .setColorScheme(CommandLine.Help.defaultColorScheme(CommandLine.Help.Ansi.OFF))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler((wrong, ignored) -> errors.wrongUsage(wrong))
                .setExecutionExceptionHandler((thrown, ignored, parsed) -> errors.ended(thrown));
        int status;
        try {
            status = command.execute(args);
        } catch (Error fatal) {
            status = errors.ended(fatal);
        }
        // It flushes, and is the only way to learn of a write that failed.
        if (standardOut.checkError()) {
            err.println(
                    "cutline: standard output could not be written in full; the disk may be full, or the pipe closed."
                            + " Whatever the command changed stays changed.");
            status = ExitStatus.FAILED;
        }
        err.flush();
        return status;
    }

    /** The release's number and the commit that was built. */
    static String release() {
        return Io.get(() -> Resources.toString(Resources.getResource(Main.class, "version.txt"), StandardCharsets.UTF_8)
                .strip());
    }

    static final class Release implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"cutline " + release()};
        }
    }
}
