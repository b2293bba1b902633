package io.freshet.cli.command;

import io.freshet.bench.drive.BenchException;
import io.freshet.bench.scenario.Scenario;
import io.freshet.cli.CommandException;
import io.freshet.core.SqlException;
import io.freshet.runtime.config.VersionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** {@code freshet} itself. */
@Command(
        name = "freshet",
        description = "SQL views that stay fresh and exact.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        usageHelpWidth = 100,
        versionProvider = RootCommand.Version.class)
public final class RootCommand {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            UpCommand.class,
            StatusCommand.class,
            StartCommand.class,
            DownCommand.class,
            InitCommand.class,
            AgentCommand.class,
            ApplyCommand.class,
            DrainCommand.class,
            SourceNodesCommand.class,
            RestartCommand.class,
            VersionsCommand.class,
            NodeCommand.class,
            CertificateCommand.class,
            ReplaceCommand.class,
            GoOnCommand.class,
            AcceptLossCommand.class,
            AcceptTimeCommand.class,
            BenchCommand.class,
            BranchCommand.class,
            MergeCommand.class,
            StubCommand.class,
            RoutesCommand.class,
            BoardsCommand.class,
            ScaleOutCommand.class,
            EventsCommand.class,
            FaultCommand.class,
            ExportCommand.class,
            BackupCommand.class,
            RestoreCommand.class);

    private static final Pattern URL = Pattern.compile("\\p{Alpha}[\\p{Alnum}+.:-]*:/");

    private RootCommand() {}

    public static CommandLine commandLine() {
        return commandLine(COMMANDS);
    }

    /** Gives the exit status. Reading every command's options takes a fifth of a second, so it reads only those of one that is named. */
    public static int execute(String... args) {
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> args.length > 0
                        && command.getAnnotation(Command.class).name().equals(args[0]))
                .limit(1)
                .toList();
        return commandLine(named.isEmpty() ? COMMANDS : named).execute(args);
    }

    private static CommandLine commandLine(List<Class<?>> commands) {
        CommandLine root = new CommandLine(new RootCommand());
        commands.forEach(root::addSubcommand);
        return root.setExpandAtFiles(false)
                .registerConverter(Scenario.class, RootCommand::scenario)
                .registerConverter(Path.class, RootCommand::localPath)
                .setParameterExceptionHandler((e, _) -> {
                    String command = e.getCommandLine().getCommandSpec().qualifiedName();
                    complain(e.getCommandLine(), e.getMessage() + " (see " + command + " --help)");
                    return ExitCode.USAGE;
                })
                .setExecutionExceptionHandler((e, command, _) -> {
                    // It shows where a command failed, and is off so that an error is one line. Turn it on to report a
                    // bug, with
                    // FRESHET_JAVA_OPTS=-Dfreshet.trace=true. There is no gain to measure, and no journal entry.
                    if (Boolean.getBoolean("freshet.trace")) {
                        e.printStackTrace(command.getErr());
                    }
                    complain(command, describe(e));
                    return ExitCode.SOFTWARE;
                });
    }

    static boolean isUrl(String text) {
        return URL.matcher(text).lookingAt();
    }

    /** A URL would pass for a relative path, in a folder named after its scheme. */
    private static Path localPath(String text) {
        if (isUrl(text)) {
            throw new TypeConversionException("it takes a local path, and no URL");
        }
        return Path.of(text);
    }

    private static Scenario scenario(String name) {
        return Arrays.stream(Scenario.values())
                .filter(scenario -> scenario.toString().equals(name))
                .findFirst()
                .orElseThrow(() ->
                        new TypeConversionException("'" + name + "' is none of " + Arrays.toString(Scenario.values())));
    }

    static String describe(Throwable e) {
        return switch (e) {
            case CompletionException _, UncheckedIOException _ when e.getCause() != null -> describe(e.getCause());
            case FileSystemException file when file.getReason() == null -> file.getMessage() + ": " + reasonOf(file);
            case CommandException _,
                    BenchException _,
                    SqlException _,
                    IllegalArgumentException _,
                    IOException _,
                    VersionException _ -> Objects.requireNonNullElse(e.getMessage(), e.toString());
            default -> e.toString();
        };
    }

    /** The library says these by their class alone. */
    private static String reasonOf(FileSystemException e) {
        return switch (e) {
            case NoSuchFileException _ -> "no such file or folder";
            case AccessDeniedException _ -> "permission denied";
            case FileAlreadyExistsException _ -> "a file of that name is in the way";
            case NotDirectoryException _ -> "not a folder";
            case DirectoryNotEmptyException _ -> "the folder is not empty";
            default -> "can't be used";
        };
    }

    private static void complain(CommandLine command, String message) {
        if (!isShuttingDown()) {
            command.getErr().println("freshet: " + message.replaceAll("\\s*\\R\\s*", " "));
        }
    }

    /** After Ctrl-C the nodes stop under a running command, and its failure is no news. */
    private static boolean isShuttingDown() {
        try {
            Runtime.getRuntime().removeShutdownHook(new Thread());
            return false;
        } catch (IllegalStateException e) {
            return true;
        }
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            String version = RootCommand.class.getPackage().getImplementationVersion();
            return new String[] {"freshet " + Objects.requireNonNullElse(version, "(not packaged)")};
        }
    }
}
