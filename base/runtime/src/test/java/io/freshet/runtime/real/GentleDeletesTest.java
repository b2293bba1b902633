package io.freshet.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class GentleDeletesTest {
    @TempDir
    private Path folder;

    private final Queue<Runnable> turns = new ArrayDeque<>();
    private final GentleDeletes deletes = new GentleDeletes(turns::add);

    @Test
    void aBigFilesNameGoesAtOnceAndItsSpaceInItsTurn() throws IOException {
        delete(GentleDeletes.LEAST_BYTES);
        assertThat(kept()).isOne();

        turns.remove().run();
        assertThat(kept()).isZero();
    }

    @Test
    void aSmallOrMissingOneTakesNoTurn() throws IOException {
        delete(GentleDeletes.LEAST_BYTES - 1);
        deletes.deleteIfExists(folder.resolve("missing"));

        assertThat(turns).isEmpty();
        assertThat(kept()).isZero();
    }

    @Test
    void onlySoManyWait() throws IOException {
        for (int i = 0; i < GentleDeletes.MOST_WAITING + 10; i++) {
            delete(GentleDeletes.LEAST_BYTES);
        }
        assertThat(kept()).isEqualTo(GentleDeletes.MOST_WAITING);

        turns.remove().run();
        delete(GentleDeletes.LEAST_BYTES);
        assertThat(kept()).isEqualTo(GentleDeletes.MOST_WAITING);

        turns.forEach(Runnable::run);
        assertThat(kept()).isZero();
    }

    private void delete(long bytes) throws IOException {
        Path file = folder.resolve("file");
        try (RandomAccessFile sparse = new RandomAccessFile(file.toFile(), "rw")) {
            sparse.setLength(bytes);
        }
        deletes.deleteIfExists(file);
        assertThat(file).doesNotExist();
    }

    /** How many of the folder's files this process has open. */
    private long kept() throws IOException {
        Path real = folder.toRealPath();
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            return descriptors.filter(each -> leadsInto(real, each)).count();
        }
    }

    private static boolean leadsInto(Path folder, Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).startsWith(folder);
        } catch (IOException _) {
            return false;
        }
    }
}
