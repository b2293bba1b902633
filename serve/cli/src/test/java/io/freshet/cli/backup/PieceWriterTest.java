package io.freshet.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.cli.CommandException;
import io.freshet.cli.backup.BackupFolder.Manifest;
import io.freshet.cli.cluster.Layout;
import io.freshet.core.Frontier;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PieceWriterTest {
    /** Enough for three pieces. */
    private static final List<SavedRows> CHUNKS =
            IntStream.range(0, 40).mapToObj(PieceWriterTest::chunk).toList();

    @TempDir
    private Path folder;

    @Test
    void rowsFromManyThreadsComeBackEachOnce() throws IOException {
        BackupFolder backup = write();

        assertThat(folder.resolve(Piece.nameOf("a", 3))).exists();
        assertThat(rowsOf(backup)).containsExactlyInAnyOrderElementsOf(CHUNKS);
    }

    @Test
    void aBackupWithAllOfASourcesRowsInOneFileIsStillRead() throws IOException {
        BackupFolder backup = new BackupFolder(folder);
        try (RecordFile<SavedRows> file = new RecordFile<>(backup.create(BackupFiles.rowsOf("a")), SavedRows.class)) {
            for (SavedRows chunk : CHUNKS) {
                file.append(chunk);
            }
        }
        assertThat(rowsOf(finish(backup))).containsExactlyInAnyOrderElementsOf(CHUNKS);
    }

    @Test
    void aPieceThatDoesNotReadBackFailsTheBackup() throws IOException {
        Files.createSymbolicLink(folder.resolve(Piece.nameOf("a", 2)), Path.of("/dev/null"));

        assertThatThrownBy(() -> write()).hasMessageContaining("000002 is damaged");
        assertThat(folder.resolve(Checksums.FILE_NAME)).doesNotExist();
    }

    @Test
    void aPieceThatIsGoneIsMissedEvenIfItsChecksumHasGoneWithIt() throws IOException {
        BackupFolder backup = write();
        Path sums = folder.resolve(Checksums.FILE_NAME);
        List<String> lines = Files.readAllLines(sums);
        for (int number = 1; number <= 3; number++) {
            String name = Piece.nameOf("a", number);
            Path aside = Files.move(folder.resolve(name), folder.resolve("aside"));
            Files.write(
                    sums, lines.stream().filter(line -> !line.endsWith(name)).toList());

            assertThatThrownBy(() -> WholeBackup.open(backup).verifyRows())
                    .isInstanceOfAny(IOException.class, CommandException.class);
            Files.move(aside, folder.resolve(name));
        }
    }

    private BackupFolder write() throws IOException {
        BackupFolder backup = new BackupFolder(folder);
        try (PieceWriter writer = new PieceWriter(backup, "a")) {
            SideBySide.run(CHUNKS.stream()
                    .<SideBySide.Task>map(chunk -> () -> writer.append(chunk))
                    .toList());
            assertThat(writer.finish()).isEqualTo(CHUNKS.size());
        }
        return finish(backup);
    }

    private BackupFolder finish(BackupFolder backup) throws IOException {
        ClusterConfig.of(new Layout(List.of("a"), 2, 2, 2, 6543).nodes()).save(folder.resolve(BackupFiles.CONFIG));
        backup.finish(new Manifest(Catalog.empty(List.of("a")).snapshot(), Frontier.parse("a:1"), 1), _ -> {});
        return backup;
    }

    private static List<SavedRows> rowsOf(BackupFolder backup) throws IOException {
        List<SavedRows> read = new ArrayList<>();
        WholeBackup whole = WholeBackup.open(backup);
        whole.readRows("a", read::add);
        assertThat(whole.verifyRows()).isEqualTo(read.size());
        return read;
    }

    private static SavedRows chunk(int table) {
        byte[] bytes = new byte[500_000];
        new Random(table).nextBytes(bytes);
        return new SavedRows(
                table,
                RowBatch.builder()
                        .add(1, new RowBuilder().addBytes(bytes, 0, bytes.length))
                        .build());
    }
}
