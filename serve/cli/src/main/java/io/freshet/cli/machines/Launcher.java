package io.freshet.cli.machines;

import io.freshet.runtime.real.ProcessImage;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The {@code freshet} that started this process.
 *
 * @param called its path as it was given, in which a link may come to lead to another release
 * @param own the installation that it led to
 */
record Launcher(Path called, Path own) {

    /** Nothing if the JVM was started by hand. */
    static Optional<Launcher> ofThisProcess() {
        return Optional.ofNullable(System.getProperty("freshet.launcher"))
                .map(called -> new Launcher(Path.of(called), Path.of(System.getProperty("freshet.installation"))));
    }

    /** The installation that it leads to now, if that is another. */
    Optional<Path> other() {
        try {
            return Optional.ofNullable(called.toRealPath().getParent()).filter(now -> !now.equals(own));
        } catch (IOException _) {
            return Optional.empty(); // The link is being replaced.
        }
    }

    /** Runs it, and gives its last words if it fails. */
    Optional<String> complaintAbout(List<String> arguments) {
        try {
            Process trial = new ProcessBuilder(command(arguments))
                    .redirectInput(new File("/dev/null"))
                    .redirectErrorStream(true)
                    .start();
            String said = new String(trial.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            int status = trial.onExit().join().exitValue();
            return status == 0
                    ? Optional.empty()
                    : Optional.of(said.lines().reduce("status " + status, (_, later) -> later));
        } catch (IOException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** Runs it in place of this program. */
    void become(List<String> arguments) throws IOException {
        ProcessImage.replaceWith(command(arguments));
    }

    private List<String> command(List<String> arguments) {
        return Stream.concat(Stream.of(called.toString()), arguments.stream()).toList();
    }
}
