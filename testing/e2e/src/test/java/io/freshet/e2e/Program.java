package io.freshet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs programs as a user does. */
public final class Program {
    /** The repository. */
    public static final Path ROOT = Path.of(System.getProperty("freshet.root"));

    /** The launcher at the root of the repository. It builds first, if it must. */
    public static final String FRESHET = ROOT.resolve("freshet").toString();

    private static final int LIMIT_MINUTES = 10;

    /** How a program ended, and what it wrote. */
    public record Result(int status, String out, String err) {
        /** The output of a program that must have succeeded. */
        public String succeeded() {
            assertThat(status).as("exit status, with output%n%s%n%s", out, err).isZero();
            return out.strip();
        }

        /** The complaint of a program that must have failed with one line. */
        public String failed() {
            assertThat(status).as("exit status, with output%n%s", out).isNotZero();
            assertThat(err.strip()).hasLineCount(1);
            return err.strip();
        }
    }

    private Program() {}

    public static Result freshet(Object... arguments) {
        return run(Stream.concat(Stream.of(FRESHET), Stream.of(arguments).map(Object::toString))
                .toList());
    }

    public static Result run(List<String> command) {
        try {
            Path out = Files.createTempFile("freshet-test", ".out");
            Path err = Files.createTempFile("freshet-test", ".err");
            Process process = new ProcessBuilder(command)
                    .redirectInput(new File("/dev/null"))
                    .redirectOutput(out.toFile())
                    .redirectError(err.toFile())
                    .start();
            try {
                int status = process.onExit()
                        .orTimeout(LIMIT_MINUTES, TimeUnit.MINUTES)
                        .join()
                        .exitValue();
                return new Result(status, Files.readString(out), Files.readString(err));
            } finally {
                process.destroy();
                Files.delete(out);
                Files.delete(err);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
