package io.freshet.runtime.real;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshet.core.storage.ScratchFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class WriteBackTest {
    private static final int PIECE = WriteBack.PIECE_BYTES;

    private record Piece(Path file, long position, long began, long ended) {}

    @TempDir
    private Path folder;

    private final BlockingQueue<Piece> pieces = new LinkedBlockingQueue<>();

    @Test
    void theDeviceRestsBetweenPieces() throws Exception {
        Path file = Files.write(folder.resolve("big"), new byte[3 * PIECE + 1]);
        new WriteBack(Duration.ZERO, this::writeSlowly).add(file);
        Piece last = pieces.take();
        for (long position = PIECE; position <= 3L * PIECE; position += PIECE) {
            Piece next = pieces.take();
            assertThat(next.position).isEqualTo(position);
            assertThat(next.began - last.ended)
                    .isGreaterThanOrEqualTo(WriteBack.REST_PER_WRITE * (last.ended - last.began));
            last = next;
        }
    }

    @Test
    void aFileThatHasGoneIsLeftAndOneThatGrowsIsFollowed() throws Exception {
        Path growing = Files.write(folder.resolve("growing"), new byte[10]);
        WriteBack writeBack = new WriteBack(Duration.ZERO, (file, position) -> {
            writeSlowly(file, position);
            if (position == 0) {
                append(file);
            }
        });
        writeBack.add(folder.resolve("gone"));
        writeBack.add(growing);
        assertThat(pieces.take()).extracting(Piece::file, Piece::position).containsExactly(growing, 0L);
        assertThat(pieces.take()).extracting(Piece::file, Piece::position).containsExactly(growing, 10L);
    }

    /** The kernel counts the unwritten bytes of the files that a thread deletes. */
    @Test
    void aSavedScratchFileLeavesNothingForTheKernelToWrite() throws Exception {
        Path plain = Files.write(folder.resolve("plain"), new byte[2 * PIECE]);
        assumeTrue(unwrittenBytesOfDeleted(plain) >= 2 * PIECE, "the folder is on a device");

        FolderDisk disk = new FolderDisk(folder);
        ScratchFile scratch = disk.newFile();
        scratch.append(new byte[2 * PIECE], 2 * PIECE);
        disk.saveFile(scratch, "saved");
        scratch.close();
        WriteBack.SHARED.awaitTurn();
        assertThat(unwrittenBytesOfDeleted(folder.resolve("saved"))).isZero();
    }

    private void writeSlowly(Path file, long position) {
        long began = System.nanoTime();
        while (System.nanoTime() - began < 2_000_000) {
            Thread.onSpinWait();
        }
        pieces.add(new Piece(file, position, began, System.nanoTime()));
    }

    private static void append(Path file) {
        try {
            Files.write(file, new byte[10], APPEND);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private static long unwrittenBytesOfDeleted(Path file) throws IOException {
        long before = cancelledBytes();
        Files.delete(file);
        return cancelledBytes() - before;
    }

    private static long cancelledBytes() throws IOException {
        return Long.parseLong(
                Files.readAllLines(Path.of("/proc/thread-self/io")).getLast().replaceAll("\\D", ""));
    }
}
