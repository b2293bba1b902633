package io.freshet.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Folders for files that are still in use after their test. A map on disk compacts, and is closed and deleted, on threads
 * of its own at any time, and JUnit fails a test whose temporary folder changes while it is being deleted.
 */
public final class BuildFolders {
    private BuildFolders() {}

    /** A new, empty folder, which goes with the module's {@code target}. */
    public static Path next() {
        try {
            return Files.createTempDirectory(
                    Files.createDirectories(Path.of("target", "folders").toAbsolutePath()), "");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
