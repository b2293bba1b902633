package io.freshet.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.cli.node.NodeMain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pauses a shell whose command line ends as a node's does. */
class NodeProcessesTest {
    private static final String NODE = "store-1-1";
    private static final Duration LIMIT = Duration.ofSeconds(30);

    @TempDir
    private Path scratch;

    private ClusterFolder folder;
    private Process node;

    /** A command that pauses the node, says so, and stays. */
    static final class Pauser {
        private Pauser() {}

        static void main(String[] arguments) throws IOException {
            var _ = new NodeProcesses(new ClusterFolder(Path.of(arguments[0]))).pause(NODE);
            System.out.println();
            var _ = System.in.read();
        }
    }

    @BeforeEach
    void start() throws IOException {
        folder = ClusterFolder.create(scratch.resolve("cluster"));
        node = new ProcessBuilder(
                        "sh",
                        "-c",
                        "read -r _",
                        NodeMain.class.getName(),
                        folder.configFile().toString(),
                        NODE,
                        folder.nodeFolder(NODE).toString())
                .start();
        Files.createDirectories(folder.pidFile(NODE).getParent());
        ClusterFolder.writePid(folder.pidFile(NODE), node.pid());
    }

    @AfterEach
    void stop() {
        node.destroyForcibly();
    }

    @Test
    void aNodeWakesWhenTheCommandThatPausedItIsKilledWithAllItsProcesses() throws IOException {
        Process command = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Pauser.class.getName(),
                        folder.root().toString())
                .start();
        try {
            assertThat(command.getInputStream().read()).isEqualTo('\n');
            assertThat(isPaused()).isTrue();
        } finally {
            command.descendants().forEach(ProcessHandle::destroyForcibly);
            command.toHandle().destroyForcibly();
        }

        assertThat(Poll.until(() -> !isPaused(), LIMIT)).isTrue();
    }

    @Test
    void aPauseThatSomethingElseEndsIsAFailure() throws IOException {
        NodeProcesses.Pause pause = new NodeProcesses(folder).pause(NODE);
        new ProcessBuilder("sh", "-c", "kill -s CONT " + node.pid())
                .start()
                .onExit()
                .join();

        assertThatThrownBy(pause::close).hasMessage(NODE + " didn't stay paused");
    }

    private boolean isPaused() {
        try {
            return Files.readString(Path.of("/proc/" + node.pid() + "/status")).contains("State:\tT");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
