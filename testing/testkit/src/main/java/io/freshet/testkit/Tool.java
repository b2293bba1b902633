package io.freshet.testkit;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/** The other programs that tests run. Each is on the PATH, or named by a variable such as {@code FRESHET_PYTHON}. */
public enum Tool {
    /** A script under the repository's root finds the packages of its {@code package.json}. */
    NODE("node"),
    /** With psycopg 3. */
    PYTHON("python3"),
    /** With asyncpg, SQLAlchemy and pandas too. */
    CLIENTS_PYTHON("python3"),
    RUBY("ruby"),
    CHROMIUM("chromium"),
    PROMTOOL("promtool"),
    /** SeaweedFS, an S3 server. */
    WEED("weed");

    private final String usualName;

    Tool(String usualName) {
        this.usualName = usualName;
    }

    /** The program's absolute path. */
    public String path() {
        String variable = "FRESHET_" + name();
        String program = Objects.requireNonNullElse(System.getenv(variable), usualName);
        String path = Objects.requireNonNullElse(System.getenv("PATH"), "");
        return Arrays.stream(path.split(File.pathSeparator))
                .map(folder -> Path.of(folder).resolve(program).toAbsolutePath())
                .filter(Files::isExecutable)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(
                        program + " was not found: run ./check, which installs it, or set " + variable))
                .toString();
    }
}
