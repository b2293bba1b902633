package io.freshet.servers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The C library's locales for tests' PostgreSQL servers. They are compiled into a folder that only those servers look in. */
public final class Locales {
    static final Path FOLDER = folder();
    private static final Map<String, String> COMPILED = new ConcurrentHashMap<>();

    private Locales() {}

    /** Makes a locale such as {@code en_US} available to every server, and gives its name in UTF-8. */
    public static String install(String locale) {
        return COMPILED.computeIfAbsent(locale, Locales::compile);
    }

    private static String compile(String locale) {
        String name = locale + ".UTF-8";
        try {
            Process process = new ProcessBuilder(
                            "localedef",
                            "-i",
                            locale,
                            "-f",
                            "UTF-8",
                            FOLDER.resolve(name).toString())
                    .redirectErrorStream(true)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new IllegalStateException(
                        "localedef failed: run ./check, which installs the locales' sources\n" + output);
            }
            // Files are deleted in the reverse of this order.
            try (Stream<Path> files = Files.walk(FOLDER.resolve(name))) {
                for (Path file : files.toList()) {
                    share(file);
                }
            }
            return name;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path folder() {
        try {
            return share(Files.createTempDirectory("freshet-locales"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A server may run as another user. */
    private static Path share(Path file) throws IOException {
        file.toFile().deleteOnExit();
        return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
}
