package io.freshet.cli.node;

import io.freshet.connect.api.SourceNodes;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Has a command of this release add a source's nodes, as {@code apply} adds any others. It starts them only where {@code up} has started this one. */
public record SourceNodesProcess(Path clusterFile, Path nodeFolder) implements SourceNodes {
    public static final String COMMAND = "source-nodes";

    private static final String MAIN = "io.freshet.cli.Freshet";
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    @Override
    public void start(String source) {
        try {
            Path scratch = Files.createDirectories(nodeFolder.resolve(COMMAND));
            Path output = Files.createTempFile(scratch, source, ".log");
            Process command = new ProcessBuilder(commandFor(source, scratch))
                    .redirectErrorStream(true)
                    .redirectOutput(output.toFile())
                    .start();
            try {
                if (!command.waitFor(PATIENCE) || command.exitValue() != 0) {
                    throw failure(source, Files.readAllLines(output).stream().reduce("", (_, later) -> later));
                }
            } finally {
                command.destroyForcibly();
                Files.delete(output);
            }
        } catch (IOException | InterruptedException e) {
            throw failure(source, e.toString());
        }
    }

    private List<String> commandFor(String source, Path scratch) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED"));
        Optional.ofNullable(Long.getLong(NodeMain.OWNER_PROPERTY))
                .ifPresent(owner -> command.add("-D" + NodeMain.OWNER_PROPERTY + "=" + owner));
        command.addAll(List.of(
                "-cp",
                System.getProperty("java.class.path"),
                MAIN,
                COMMAND,
                "--dir=" + folderWithFile(scratch),
                source));
        return command;
    }

    /** A node that an operator supervises may have its file anywhere, and no right to write there. */
    private Path folderWithFile(Path scratch) throws IOException {
        Path file = clusterFile.toAbsolutePath();
        if (file.equals(nodeFolder.toAbsolutePath().resolveSibling(ClusterConfig.FILE_NAME))) {
            return file.resolveSibling("");
        }
        ClusterConfig.load(file).save(scratch.resolve(ClusterConfig.FILE_NAME));
        return scratch;
    }

    private static SqlException failure(String source, String reason) {
        return new SqlError(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the nodes of source \"" + source + "\" did not start: " + reason,
                        "Those that have joined the cluster stay. Start them and run the statement again, or drain them.")
                .toException();
    }
}
