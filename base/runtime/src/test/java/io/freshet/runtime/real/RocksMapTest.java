package io.freshet.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.storage.DiskMap;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskException;
import io.freshet.testkit.BuildFolders;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RocksMapTest {
    private static final int ENTRIES = 5000;

    private static final String SAVED = "saved/one-";

    private final Path folder = BuildFolders.next();

    @Test
    void snapshotsCopiesAndSavedMapsKeepTheirOwnContents() {
        Disk disk = new FolderDisk(folder);
        DiskMap map = disk.newMap();
        write(map, 1, "first");
        DiskMap.Snapshot first = map.snapshot();
        DiskMap copy = map.copy();
        List<DiskMap.SavedFile> files = disk.saveMap(map, SAVED);
        write(map, 2, null);
        write(copy, 1, "second");
        map.write(_ -> {});

        assertThat(valuesOf(first)).hasSize(ENTRIES).containsOnly("first");
        assertThat(valuesOf(map.snapshot())).hasSize(ENTRIES / 2).containsOnly("first");
        assertThat(valuesOf(copy.snapshot())).hasSize(ENTRIES).containsOnly("second");
        assertThat(map.snapshot().get(keyOf(0))).isNull();
        assertThat(first.get(keyOf(0))).isEqualTo(bytes("first"));
        for (int twice = 0; twice < 2; twice++) {
            DiskMap opened = disk.openMap(SAVED, files);
            assertThat(valuesOf(opened.snapshot())).hasSize(ENTRIES).containsOnly("first");
            write(opened, 1, "third");
        }
    }

    @Test
    void scansKeepToTheirBoundsInBothDirections() {
        DiskMap map = new FolderDisk(folder).newMap();
        write(map, 1, "value");
        List<byte[]> keys = new ArrayList<>();
        map.snapshot().scan(keyOf(4000), keyOf(4002), (key, _) -> keys.add(key));
        map.snapshot().scanBack(keyOf(2), (key, _) -> keys.add(key));
        map.snapshot().scan(keyOf(7), null, (key, _) -> !keys.add(key));
        assertThat(keys).containsExactly(keyOf(4000), keyOf(4001), keyOf(1), keyOf(0), keyOf(7));
    }

    @Test
    void aStartCountsTheScratchThatItFrees() throws IOException {
        Path scratch = Files.createDirectories(folder.resolve("scratch/1"));
        Files.createLink(folder.resolve("saved"), Files.write(scratch.resolve("kept"), new byte[100]));
        Files.createLink(scratch.resolve("copy"), Files.write(scratch.resolve("shared"), new byte[20]));
        Files.write(scratch.resolve("own"), new byte[3]);
        FolderDisk disk = new FolderDisk(folder);
        disk.clearScratch();
        assertThat(disk.clearedBytes()).isEqualTo(23);
    }

    @Test
    void noFlippedBitOrMissingFileChangesWhatOpens() throws IOException {
        Disk disk = new FolderDisk(folder);
        DiskMap map = disk.newMap();
        write(map, 1, "first");
        write(map, 1, "second");
        List<DiskMap.SavedFile> files = disk.saveMap(map, SAVED);
        int refused = 0;
        for (DiskMap.SavedFile saved : files) {
            Path file = folder.resolve(SAVED + saved.name());
            byte[] sound = Files.readAllBytes(file);
            for (int at = sound.length - 1; at >= 0; at -= 1 + sound.length / 7) {
                byte[] spoiled = sound.clone();
                spoiled[at] ^= 4;
                Files.delete(file);
                Files.write(file, spoiled);
                DiskMap opened = disk.openMap(SAVED, files);
                if (opened == null) {
                    refused++;
                } else {
                    assertThat(valuesOf(opened.snapshot())).hasSize(ENTRIES).containsOnly("second");
                }
            }
            Files.delete(file);
            DiskMap without = disk.openMap(SAVED, files);
            if (sound.length == 0) {
                assertThat(valuesOf(without.snapshot())).hasSize(ENTRIES).containsOnly("second");
                Files.writeString(file, "what its inode held before");
                assertThat(disk.openMap(SAVED, files)).isNotNull();
            } else {
                assertThat(without).isNull();
            }
            Files.write(file, sound);
        }
        assertThat(refused).isGreaterThan(files.size());
        assertThat(disk.openMap(SAVED, files)).isNotNull();
    }

    @Test
    void damageInAMapThatWasOpenedUncheckedStopsTheNodeAndIsFoundByItsNextStart() throws IOException {
        List<Throwable> reported = new ArrayList<>();
        FolderDisk disk = new FolderDisk(folder, reported::add);
        List<DiskMap.SavedFile> files = saveAndSpoil(disk);

        DiskMap.Snapshot unchecked = disk.openMap(SAVED, files, 0).snapshot();
        assertThatThrownBy(() -> valuesOf(unchecked)).isInstanceOf(DiskException.class);
        assertThat(reported).singleElement().isInstanceOf(DiskException.class);
        assertThat(disk.openMap(SAVED, files, 0)).isNull();
    }

    @Test
    @Timeout(60)
    void soIsDamageThatACompactionMeetsFirst() throws IOException {
        FolderDisk disk = new FolderDisk(folder);
        List<DiskMap.SavedFile> files = saveAndSpoil(disk);
        DiskMap unchecked = disk.openMap(SAVED, files, 0);

        assertThatThrownBy(() -> IntStream.range(0, 1000).forEach(_ -> write(unchecked, 1, "later")))
                .isInstanceOf(DiskException.class);
        assertThat(disk.openMap(SAVED, files, 0)).isNull();
    }

    private List<DiskMap.SavedFile> saveAndSpoil(FolderDisk disk) throws IOException {
        DiskMap map = disk.newMap();
        write(map, 1, "first");
        List<DiskMap.SavedFile> files = disk.saveMap(map, SAVED);
        Path table = folder.resolve(SAVED
                + files.stream()
                        .map(DiskMap.SavedFile::name)
                        .filter(name -> name.endsWith(".sst"))
                        .findFirst()
                        .orElseThrow());
        byte[] spoiled = Files.readAllBytes(table);
        spoiled[spoiled.length / 4] ^= 4;
        Files.delete(table);
        Files.write(table, spoiled);
        return files;
    }

    @Test
    @Timeout(60)
    void aMapsFilesGoWhenNothingCanReachIt() throws InterruptedException {
        Disk disk = new FolderDisk(folder);
        write(disk.newMap(), 1, "value");
        while (Files.exists(folder.resolve("scratch/1"))) {
            disk.reclaimMaps();
            Thread.sleep(10);
        }
        assertThat(folder.resolve("scratch")).isDirectoryNotContaining(Files::isDirectory);
    }

    @Test
    void aSavedMapThatIsDeletedWhileItIsOpenedIsMerelyMissing() throws IOException {
        Disk disk = new FolderDisk(folder);
        DiskMap map = disk.newMap();
        write(map, 1, "value");
        List<DiskMap.SavedFile> files = disk.saveMap(map, SAVED);
        for (int round = 0; round < 200; round++) {
            Path file = folder.resolve(SAVED + files.get(round % files.size()).name());
            byte[] bytes = Files.readAllBytes(file);
            CompletableFuture<?> opening = CompletableFuture.runAsync(() -> disk.openMap(SAVED, files));
            LockSupport.parkNanos(round * 2000L);
            Files.delete(file);
            assertThat(opening).succeedsWithin(Duration.ofMinutes(1));
            Files.write(file, bytes);
        }
    }

    private static void write(DiskMap map, int stride, String value) {
        map.write(writer -> {
            for (int entry = 0; entry < ENTRIES; entry += stride) {
                writer.write(keyOf(entry), value == null ? null : bytes(value));
            }
        });
    }

    private static List<String> valuesOf(DiskMap.Snapshot snapshot) {
        List<String> values = new ArrayList<>();
        snapshot.scan(new byte[0], null, (_, value) -> values.add(new String(value, StandardCharsets.UTF_8)));
        return values;
    }

    private static byte[] keyOf(int entry) {
        return bytes("key %04d".formatted(entry));
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
