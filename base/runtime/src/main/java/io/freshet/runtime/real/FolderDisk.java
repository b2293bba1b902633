package io.freshet.runtime.real;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.freshet.core.Check;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.ScratchFile;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A folder of the machine's file system. */
final class FolderDisk implements Disk {
    private static final String SCRATCH = "scratch";
    private static final String SUSPECT = "damage-was-found";

    /** Checking more than this would delay a start noticeably. */
    private static final long CHECKED_FIRST_BYTES = 128 << 20;

    // The JDK copies each transfer through a direct buffer of its size, and each thread keeps its largest.
    static final int TRANSFER_BYTES = 256 << 10;
    private static final long SLOW_MILLIS = 250;
    private static final Logger LOG = LoggerFactory.getLogger(FolderDisk.class);

    private interface Query<T> {
        T run() throws IOException;
    }

    private interface Action {
        void run() throws IOException;
    }

    private final Path root;
    private final RocksMaps maps;
    private final AtomicLong scratchFiles = new AtomicLong();
    private volatile long clearedBytes;
    private volatile long injectedSyncMillis;

    FolderDisk(Path root) {
        this(root, _ -> {});
    }

    /** A map that can't be read has no other copy here, so {@code onDamage} hears of it, whoever may catch the exception. */
    FolderDisk(Path root, Consumer<Throwable> onDamage) {
        this.root = root.toAbsolutePath();
        this.maps = new RocksMaps(this.root.resolve(SCRATCH), this.root.resolve(SUSPECT), onDamage);
    }

    @Override
    public DiskFile open(String path) {
        Path file = root.resolve(path);
        return query("open", file, () -> {
            boolean isNew = !Files.exists(file);
            if (isNew) {
                Durably.createFolder(parentOf(file));
            }
            FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE);
            if (isNew) {
                Durably.syncWithName(file);
                awaitSlowSync();
            }
            return new OpenFile(file, channel, this::awaitSlowSync);
        });
    }

    @Override
    public boolean exists(String path) {
        return Files.isRegularFile(root.resolve(path));
    }

    @Override
    public long writtenMicros(String path) {
        return root.resolve(path).toFile().lastModified() * 1000;
    }

    @Override
    public List<String> list(String folder) {
        Path path = root.resolve(folder);
        if (!Files.isDirectory(path)) {
            return List.of();
        }
        return query("list", path, () -> {
            try (Stream<Path> files = Files.list(path)) {
                return files.filter(Files::isRegularFile)
                        .map(file -> path.relativize(file).toString())
                        .sorted()
                        .toList();
            }
        });
    }

    @Override
    public void rename(String from, String to) {
        perform("rename", root.resolve(from), () -> {
            Files.move(root.resolve(from), root.resolve(to), StandardCopyOption.ATOMIC_MOVE);
            syncFolderOf(root.resolve(to));
        });
    }

    @Override
    public void delete(String path) {
        Path file = root.resolve(path);
        perform("delete", file, () -> {
            if (Files.deleteIfExists(file)) {
                syncFolderOf(file);
            }
        });
    }

    @Override
    public void deleteAll(List<String> paths) {
        for (String path : paths) {
            Path file = root.resolve(path);
            perform("delete", file, () -> GentleDeletes.SHARED.deleteIfExists(file));
        }
    }

    @Override
    public long freeBytes() {
        return root.toFile().getUsableSpace();
    }

    @Override
    public long clearedBytes() {
        return clearedBytes;
    }

    @Override
    public DiskMap newMap() {
        return maps.create();
    }

    @Override
    public List<DiskMap.SavedFile> saveMap(DiskMap map, String prefix) {
        Path first = root.resolve(prefix);
        perform("create", first, () -> Durably.createFolder(parentOf(first)));
        List<DiskMap.SavedFile> files = maps.save((RocksMap) map, name -> root.resolve(prefix + name));
        perform("sync", first, () -> {
            for (DiskMap.SavedFile file : files) {
                Durably.sync(root.resolve(prefix + file.name()));
            }
            syncFolderOf(first);
        });
        return files;
    }

    @Override
    public @Nullable DiskMap openMap(String prefix, List<DiskMap.SavedFile> files) {
        return openMap(prefix, files, Long.MAX_VALUE);
    }

    @Override
    public @Nullable DiskMap openMapQuickly(String prefix, List<DiskMap.SavedFile> files) {
        return openMap(prefix, files, CHECKED_FIRST_BYTES);
    }

    @Nullable
    DiskMap openMap(String prefix, List<DiskMap.SavedFile> files, long checkedFirstBytes) {
        return maps.open(files, name -> root.resolve(prefix + name), checkedFirstBytes);
    }

    @Override
    public void reclaimMaps() {
        maps.reclaimSoon();
    }

    @Override
    public ScratchFile newFile() {
        ChannelFile file = query("create a file in", root, () -> new ChannelFile(nextScratchFile()));
        WriteBack.SHARED.add(file.path());
        return file;
    }

    @Override
    public void saveFile(ScratchFile file, String path) {
        Path link = root.resolve(path);
        perform("create", link, () -> {
            Durably.createFolder(parentOf(link));
            Files.createLink(link, ((ChannelFile) file).path());
        });
        WriteBack.SHARED.add(link);
    }

    @Override
    public ScratchFile openFile(String path) {
        Path saved = root.resolve(path);
        return query("open", saved, () -> new ChannelFile(Files.createLink(nextScratchFile(), saved)));
    }

    private Path nextScratchFile() throws IOException {
        return Files.createDirectories(root.resolve(SCRATCH)).resolve(scratchFiles.incrementAndGet() + ".sorted");
    }

    /** Deletes what an earlier process left of its maps. Only the holder of the folder's lock may. */
    void clearScratch() {
        Path scratch = root.resolve(SCRATCH);
        clearedBytes = query("measure", scratch, () -> FileTrees.ownBytes(scratch));
        maps.clear();
    }

    /** Injects a slow disk. 0 ends the fault. */
    void slowSyncsBy(long millis) {
        injectedSyncMillis = millis;
    }

    private void awaitSlowSync() throws IOException {
        long millis = injectedSyncMillis;
        if (millis > 0) {
            try {
                Thread.sleep(millis);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IOException(e);
            }
        }
    }

    private void syncFolderOf(Path file) throws IOException {
        Durably.sync(parentOf(file));
        awaitSlowSync();
    }

    private static Path parentOf(Path path) {
        return Check.notNull(path.getParent(), "the folder of " + path);
    }

    private static <T> T query(String verb, Path path, Query<T> query) {
        long start = System.nanoTime();
        try {
            T result = query.run();
            long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
            if (millis >= SLOW_MILLIS) {
                LOG.warn("It took {} ms to {} {}. Check the disk, and what else is using it.", millis, verb, path);
            }
            return result;
        } catch (IOException e) {
            String problem = e.getClass() == IOException.class ? e.getMessage() : e.toString();
            throw new DiskException("cannot " + verb + " " + path + ": " + problem, e);
        }
    }

    private static void perform(String verb, Path path, Action action) {
        query(verb, path, () -> {
            action.run();
            return path;
        });
    }

    private record OpenFile(Path path, FileChannel channel, Action afterSync) implements DiskFile {
        @Override
        public long size() {
            return query("measure", path, channel::size);
        }

        @Override
        public byte[] read(long position, int length) {
            ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(size() - position, 0, length));
            read(position, bytes);
            return bytes.hasRemaining() ? Arrays.copyOf(bytes.array(), bytes.position()) : bytes.array();
        }

        @Override
        public void read(long position, ByteBuffer into) {
            perform("read", path, () -> {
                for (long at = position; into.hasRemaining(); ) {
                    int count =
                            channel.read(into.slice(into.position(), Math.min(into.remaining(), TRANSFER_BYTES)), at);
                    if (count < 0) {
                        return;
                    }
                    into.position(into.position() + count);
                    at += count;
                }
            });
        }

        @Override
        public void write(long position, ByteBuffer bytes) {
            perform("write", path, () -> {
                for (long at = position; bytes.hasRemaining(); ) {
                    int count = channel.write(
                            bytes.slice(bytes.position(), Math.min(bytes.remaining(), TRANSFER_BYTES)), at);
                    bytes.position(bytes.position() + count);
                    at += count;
                }
            });
        }

        @Override
        public void truncate(long size) {
            perform("truncate", path, () -> channel.truncate(size));
        }

        @Override
        public void sync() {
            perform("sync", path, () -> {
                channel.force(false);
                afterSync.run();
            });
        }

        @Override
        public void close() {
            perform("close", path, channel::close);
        }
    }
}
