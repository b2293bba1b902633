package io.freshet.e2e.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A program that runs until it is closed. */
final class Background implements AutoCloseable {
    private final Path log;
    private final Process process;

    Background(Path scratch, List<String> command) throws IOException {
        log = Files.createTempFile(scratch, "program", ".log");
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
    }

    /** All that it has written so far. */
    String output() {
        try {
            return Files.readString(log);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void awaitOutput(String text) {
        TestCluster.await("the program writes " + text, () -> output().contains(text) || !process.isAlive());
        assertThat(output()).contains(text);
    }

    @Override
    public void close() {
        process.destroy();
        process.onExit().join();
    }
}
