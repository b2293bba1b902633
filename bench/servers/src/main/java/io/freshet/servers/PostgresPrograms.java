package io.freshet.servers;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;

/** Finds PostgreSQL's programs: in {@code $FRESHET_PG_BIN}, else on the PATH, else in Debian's newest version. */
public final class PostgresPrograms {
    private static final String VARIABLE = "FRESHET_PG_BIN";
    private static final File DEBIAN_VERSIONS = new File("/usr/lib/postgresql");

    private PostgresPrograms() {}

    /** The path of a program, such as {@code psql}. */
    public static Path find(String program) {
        return folders()
                .map(folder -> folder.resolve(program).toAbsolutePath())
                .filter(Files::isExecutable)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("PostgreSQL's " + program + " was not found: run ./check,"
                        + " which installs it, or set " + VARIABLE + " to the folder that holds it"));
    }

    private static Stream<Path> folders() {
        String chosen = System.getenv(VARIABLE);
        if (chosen != null && !chosen.isEmpty()) {
            return Stream.of(Path.of(chosen));
        }
        String path = Objects.requireNonNullElse(System.getenv("PATH"), "");
        File[] versions = DEBIAN_VERSIONS.listFiles((_, name) -> name.matches("\\d+"));
        Stream<Path> debian = Arrays.stream(Objects.requireNonNullElse(versions, new File[0]))
                .sorted(Comparator.comparingInt(version -> -Integer.parseInt(version.getName())))
                .map(version -> version.toPath().resolve("bin"));
        return Stream.concat(Arrays.stream(path.split(File.pathSeparator)).map(Path::of), debian);
    }
}
