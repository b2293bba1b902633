package io.freshet.e2e.differential;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Reads this package's SQL files. */
final class Scripts {
    private Scripts() {}

    /** The lines that are neither blank nor comments. */
    static List<String> lines(String name) throws IOException {
        try (InputStream script = Scripts.class.getResourceAsStream(name)) {
            return new String(script.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("--"))
                    .toList();
        }
    }
}
