package io.freshet.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.Layout;
import io.freshet.runtime.config.ClusterConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that are refused before any node starts. */
class MistakesTest {
    @TempDir
    private Path dir;

    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            up --sources time         | the name is reserved
            up --sources a,Big        | can't name a source
            up --sources a,../b       | can't name a source
            up --sources a,b,a        | named twice
            up --workers 0            | at least one worker
            up --workers 2147483647   | a local cluster has 1000
            up --port 65530           | the port must be from 1 to
            up --port many            | 'many' is not an int
            status                    | there is no cluster in
            down                      | there is no cluster in
            start                     | Missing required parameter
            backup --to gs://bucket/b | at no other URL
            backup --to s3://bucket/b | give --key-file
            backup --to b --keep 3 | need an s3:// URL
            backup --to s3://bucket/b --every 5 | such as 30m
            restore --from gs://b | at no other URL
            status --dir s3://b | a local path, and no URL
            bench --scale 0           | --scale must be above 0
            bench --scale NaN         | --scale must be above 0
            bench --seconds 0         | --seconds must be at least 1
            bench --scenario calm     | none of [steady, bulk-load
            """)
    void aMistakeGetsOneLineAndLeavesNothingBehind(String arguments, String complaint) {
        assertThat(failure(arguments)).contains(complaint);
        assertThat(dir).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"demo", "up", "status", "start", "down", "node", "bench", "fault", "fault lag", "fault heal"})
    void everyCommandHasHelp(String command) {
        assertThat(run((command + " --help").split(" "))).isZero();
        assertThat(out.toString()).startsWith("Usage: freshet " + command);
    }

    @Test
    void aBusyPortIsNamed() throws IOException {
        try (ServerSocket busy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertThat(failure("up --port " + busy.getLocalPort())).contains("can't have port", "in use");
        }
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void aFileInAFoldersPlaceIsNamedInPlainWords() throws IOException {
        Path file = Files.createFile(dir.resolve("file"));

        assertThat(run(
                        "init",
                        "--machines",
                        "127.0.0.1",
                        "--dir",
                        file.resolve("inside").toString()))
                .isNotZero();

        assertThat(err.toString()).hasLineCount(1).contains(file + ": a file of that name is in the way");
    }

    @Test
    void faultsMustBeAllowedAndTheLayoutCannotChange() throws IOException {
        writeClusterFile();

        assertThat(failure("fault heal")).contains("--allow-faults");
        assertThat(failure("up --workers 3")).contains("made with --sources a --workers 2 --port 6543");
    }

    @Test
    void downLeavesAProcessThatHasANodesOldPid() throws Exception {
        writeClusterFile();
        Process stranger = new ProcessBuilder("sleep", "600").start();
        try {
            Files.writeString(Files.createDirectory(dir.resolve("run")).resolve("worker-1.pid"), stranger.pid() + "\n");

            assertThat(run("down", "--dir", dir.toString())).isZero();

            assertThat(stranger.isAlive()).isTrue();
        } finally {
            stranger.destroy();
        }
    }

    private void writeClusterFile() throws IOException {
        ClusterConfig.of(new Layout(List.of("a"), 1, 2, 2, 6543).nodes()).save(dir.resolve(ClusterConfig.FILE_NAME));
    }

    private String failure(String arguments) {
        err.getBuffer().setLength(0);
        assertThat(run((arguments + " --dir " + dir).split(" "))).isNotZero();
        assertThat(err.toString()).hasLineCount(1).startsWith("freshet: ");
        return err.toString();
    }

    private int run(String... arguments) {
        return RootCommand.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(arguments);
    }
}
