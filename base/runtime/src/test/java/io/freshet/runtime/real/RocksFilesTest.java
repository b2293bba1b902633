package io.freshet.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.Hashing;
import io.freshet.core.storage.DiskMap;
import io.freshet.runtime.disk.DiskException;
import io.freshet.testkit.BuildFolders;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The files of a map that are not tables: its manifest above all. */
class RocksFilesTest {
    private static final String SAVED = "saved/one-";

    private final List<Throwable> reported = new ArrayList<>();

    private final Path folder = BuildFolders.next();

    private FolderDisk disk;
    private DiskMap map;

    @BeforeEach
    void writeAMap() {
        disk = new FolderDisk(folder, reported::add);
        map = disk.newMap();
        write(1, 1);
        write(2, 1);
    }

    @Test
    void aMapWhoseLiveManifestIsDamagedIsNeitherCopiedNorSaved() throws IOException {
        lengthenLastRecord(manifestIn("scratch/1"));

        assertThatThrownBy(map::copy).isInstanceOf(DiskException.class).hasMessageContaining("is damaged");
        assertThatThrownBy(() -> disk.saveMap(map, SAVED))
                .isInstanceOf(DiskException.class)
                .hasMessageContaining("is damaged");
        assertThat(reported).hasSize(2);
    }

    @Test
    void aManifestThatWasDamagedBeforeItsChecksumWasTakenDoesNotOpen() throws IOException {
        List<DiskMap.SavedFile> files = disk.saveMap(map, SAVED);
        Path manifest = manifestIn("saved");
        lengthenLastRecord(manifest);
        long checksum = Hashing.hash(Files.readAllBytes(manifest));

        assertThat(disk.openMap(
                        SAVED,
                        files.stream()
                                .map(file -> file.name().startsWith("MANIFEST")
                                        ? new DiskMap.SavedFile(file.name(), file.size(), checksum)
                                        : file)
                                .toList()))
                .isNull();
    }

    @Test
    void everyFlippedBitOfAManifestIsFound() throws IOException {
        disk.saveMap(map, SAVED);
        byte[] manifest = Files.readAllBytes(manifestIn("saved"));
        assertThat(RocksManifest.isSound(manifest)).isTrue();
        for (int bit = 0; bit < manifest.length * Byte.SIZE; bit++) {
            byte[] spoiled = manifest.clone();
            spoiled[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThat(RocksManifest.isSound(spoiled)).as("bit %d", bit).isFalse();
        }
    }

    @Test
    void aRecordMaySpanBlocksButNotEndWithinThem() throws IOException {
        // The manifest has each file's first and last key.
        write(3, 50_000);
        List<DiskMap.SavedFile> files = disk.saveMap(map, SAVED);
        byte[] manifest = Files.readAllBytes(manifestIn("saved"));

        assertThat(disk.openMap(SAVED, files)).isNotNull();
        assertThat(manifest).hasSizeGreaterThan(64 << 10);
        assertThat(RocksManifest.isSound(Arrays.copyOf(manifest, 64 << 10))).isFalse();
    }

    private void write(int fill, int keyBytes) {
        byte[] key = new byte[keyBytes];
        Arrays.fill(key, (byte) fill);
        map.write(writer -> writer.write(key, new byte[] {1}));
    }

    private Path manifestIn(String name) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve(name))) {
            return files.filter(file -> file.toString().contains("MANIFEST"))
                    .findFirst()
                    .orElseThrow();
        }
    }

    /** To RocksDB the record then looks like a torn write. */
    private static void lengthenLastRecord(Path manifest) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(manifest)).order(ByteOrder.LITTLE_ENDIAN);
        int last = 0;
        for (int at = 0; at < bytes.limit(); at += 7 + bytes.getChar(at + 4)) {
            last = at;
        }
        try (RandomAccessFile file = new RandomAccessFile(manifest.toFile(), "rw")) {
            file.seek(last + 5);
            file.write(bytes.get(last + 5) ^ 0x10);
        }
    }
}
