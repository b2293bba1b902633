package io.freshet.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Pool.Priority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirtyPagesTest {
    @TempDir
    private Path folder;

    @ParameterizedTest
    @CsvSource({"SPARE, 700, 3", "SPARE, 500, 0", "BULK, 700, 0", "PROMPT, 700, 0"})
    void whileTheyAreManyOnlyWorkThatCanWaitWritesItsOwnFiles(Priority priority, int dirty, int pieces)
            throws IOException {
        Path counters = Files.writeString(
                folder.resolve("vmstat"),
                "nr_free_pages 9\nnr_dirty %d\nnr_dirty_threshold 2000\nnr_dirty_background_threshold 1000\n"
                        .formatted(dirty));
        List<Long> written = new CopyOnWriteArrayList<>();
        WriteBack writeBack = new WriteBack(
                Duration.ZERO, (_, position) -> written.add(position), new DirtyPages(counters, Duration.ZERO));
        ChannelFile file = new ChannelFile(folder.resolve("sorted"), writeBack);
        ThreadPool pool = new ThreadPool("node", Runnable::run);

        CompletableFuture.runAsync(
                        () -> {
                            for (int block = 0; block < 55; block++) {
                                file.append(new byte[1 << 16], 1 << 16);
                            }
                        },
                        task -> pool.execute(priority, task))
                .join();
        file.close();
        pool.close();

        assertThat(written).isEqualTo(List.of(0L, 1L << 20, 2L << 20).subList(0, pieces));
    }
}
