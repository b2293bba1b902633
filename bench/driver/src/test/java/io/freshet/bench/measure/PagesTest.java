package io.freshet.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PagesTest {
    @Test
    void countsWrittenPagesOnceAndHolesNever(@TempDir Path folder) throws IOException {
        Path written = Files.write(folder.resolve("written"), new byte[1 << 20]);
        Files.createLink(Files.createDirectory(folder.resolve("links")).resolve("again"), written);
        Files.createFile(folder.resolve("empty"));
        try (RandomAccessFile hole = new RandomAccessFile(folder.resolve("hole").toFile(), "rw")) {
            hole.setLength(64 << 20);
        }

        assertThat(Pages.cachedBytes(folder)).isEqualTo(1 << 20);
        assertThat(Pages.cachedBytes(folder.resolve("missing"))).isZero();
    }

    @Test
    void onlyALivingProcessHasMemory() {
        assertThat(Pages.proportionalBytes(ProcessHandle.current().pid())).isGreaterThan(10 << 20);
        assertThat(Pages.proportionalBytes(Long.MAX_VALUE)).isZero();
    }
}
