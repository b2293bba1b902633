package io.freshet.runtime.real;

import io.freshet.core.Hashing;
import io.freshet.core.storage.DiskMap.SavedFile;
import io.freshet.runtime.disk.DiskException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexSearchType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's maps on disk: a RocksDB each, in a scratch folder, sharing two threads that compact. RocksDB is
 * loaded with the first map, so a node whose state fits in its memory never pays for it.
 */
final class RocksMaps {
    private static final Logger LOG = LoggerFactory.getLogger(RocksMaps.class);
    private static final int BLOCK_BYTES = 2 << 10;

    /**
     * Each new file has keys from everywhere, so compacting any number of them rewrites all of the next level. Big files are
     * compacted sooner, by their size. Each node draws a number between these two, or all copies of a table would compact at once.
     * With more, lookups and scans take over twice as long. See {@code journal/what-the-files-cost.md}.
     */
    private static final int LEAST_FILES_PER_COMPACTION = 12;

    static final int MOST_FILES_PER_COMPACTION = 16;

    private static final int BLOOM_BITS_PER_KEY = 10;

    private static final int RECLAIM_DELAY_SECONDS = 5;

    /**
     * G1's concurrent cycle takes young objects for live, so garbage that is partly young and partly old stays until it is all old.
     * The launcher has that happen at an object's third collection.
     */
    private static final int CYCLES_TO_RECLAIM = 4;

    /** A slow reader or publisher holds a map for longer, and a quiet node might never collect again. */
    private static final List<Integer> LATER_RECLAIM_SECONDS = List.of(45, 900);

    /** The start has the disk to itself for this long. Checking then also brings the files into the page cache. */
    private static final int CHECK_DELAY_SECONDS = 5;

    /** A table's file ends in its properties, among them ids that no other file has. */
    private static final int TABLE_TAIL_BYTES = 8 << 10;

    private final Path scratch;

    /** This file exists from when damage is found until a map is next saved. */
    private final Path suspect;

    private final Consumer<Throwable> onDamage;
    private final AtomicLong folders = new AtomicLong();
    private final AtomicLong collections = new AtomicLong();
    private final AtomicBoolean reclaiming = new AtomicBoolean();
    private @Nullable Options options;

    interface Work<T extends @Nullable Object> {
        T run() throws IOException, RocksDBException;
    }

    RocksMaps(Path scratch, Path suspect, Consumer<Throwable> onDamage) {
        this.suspect = suspect;
        this.onDamage = onDamage;
        this.scratch = scratch;
    }

    static <T extends @Nullable Object> T attempt(String verb, Path path, Work<T> work) {
        try {
            return work.run();
        } catch (IOException | RocksDBException e) {
            throw failure(verb, path, e);
        }
    }

    static DiskException failure(String verb, Path path, Exception cause) {
        return new DiskException("cannot " + verb + " " + path + ": " + cause.getMessage(), cause);
    }

    static void delete(Path folder) {
        attempt("delete", folder, () -> {
            FileTrees.delete(folder);
            return folder;
        });
    }

    void clear() {
        delete(scratch);
    }

    /** The delay lets the images of a dropped map go too, and makes one collection serve many maps. */
    void reclaimSoon() {
        if (anyWereMade() && !reclaiming.getAndSet(true)) {
            after(RECLAIM_DELAY_SECONDS, () -> {
                reclaiming.set(false);
                long collection = collections.incrementAndGet();
                collect();
                LATER_RECLAIM_SECONDS.forEach(seconds -> after(seconds, () -> {
                    if (collections.get() == collection) {
                        collect();
                    }
                }));
            });
        }
    }

    /** Mapped files are freed by the collector too. */
    private boolean anyWereMade() {
        return folders.get() > 0 || ChannelFile.anyWereMapped();
    }

    private void collect() {
        for (int i = 0; i < CYCLES_TO_RECLAIM; i++) {
            System.gc();
        }
    }

    private static void after(int seconds, Runnable action) {
        CompletableFuture.delayedExecutor(
                        seconds,
                        TimeUnit.SECONDS,
                        task -> Thread.ofPlatform().daemon().start(task))
                .execute(action);
    }

    RocksMap create() {
        Path folder = nextFolder();
        return attempt("create", folder, () -> new RocksMap(this, folder));
    }

    List<SavedFile> save(RocksMap map, Function<String, Path> placeOf) {
        Path links = nextFolder();
        return attempt("save", links, () -> {
            map.linkInto(links);
            List<SavedFile> saved = new ArrayList<>();
            try (Stream<Path> files = Files.list(links)) {
                for (Path file : files.sorted().toList()) {
                    String name = links.relativize(file).toString();
                    saved.add(new SavedFile(name, Files.size(file), checksumOf(name, file)));
                    Files.move(file, placeOf.apply(name));
                }
            }
            Files.delete(links);
            Files.deleteIfExists(suspect);
            return saved;
        });
    }

    /** Files of more than {@code checkedFirstBytes} are checked in the background, unless damage has been found. */
    @Nullable
    RocksMap open(List<SavedFile> files, Function<String, Path> placeOf, long checkedFirstBytes) {
        Path folder = nextFolder();
        return RocksMaps.<@Nullable RocksMap>attempt("open", folder, () -> {
            Files.createDirectories(folder);
            for (SavedFile saved : files) {
                Path file = placeOf.apply(saved.name());
                if (!adopt(saved, file, folder.resolve(saved.name()))) {
                    LOG.warn("{} is damaged or missing. Check the disk.", file);
                    FileTrees.delete(folder);
                    return null;
                }
            }
            long bytes = files.stream().mapToLong(SavedFile::size).sum();
            return open(folder, bytes <= checkedFirstBytes || Files.exists(suspect));
        });
    }

    /** Stops the node, and has its next start check every file. */
    void reportDamage(DiskException damage) {
        try {
            Files.write(suspect, new byte[0]);
        } catch (IOException e) {
            damage.addSuppressed(e);
        }
        onDamage.accept(damage);
    }

    Path nextFolder() {
        return scratch.resolve(Long.toString(folders.incrementAndGet()));
    }

    synchronized Options options() throws IOException {
        if (options == null) {
            Files.createDirectories(scratch);
            // By default the library is unpacked among the machine's temporary files, where a kill would leave it.
            NativeLibraryLoader.getInstance().loadLibrary(scratch.toString());
            options = newOptions();
        }
        return options;
    }

    /** Returns false if the file is damaged or missing. A checkpoint that is replaced loses its files at any instant. */
    private static boolean adopt(SavedFile saved, Path file, Path own) throws IOException {
        try {
            if (saved.size() == 0) {
                // The manifest says all that there is to know of an empty file.
                Files.createFile(own);
            } else if (isTable(saved.name())) {
                Files.createLink(own, file);
            } else {
                Files.copy(file, own);
            }
        } catch (NoSuchFileException e) {
            return false;
        }
        return Files.size(own) == saved.size()
                && ((isTable(saved.name()) && saved.checksum() == 0)
                        || checksumOf(saved.name(), own) == saved.checksum());
    }

    private @Nullable RocksMap open(Path folder, boolean checksFirst) throws IOException, RocksDBException {
        try {
            RocksManifest.check(folder);
            RocksMap map = new RocksMap(this, folder);
            if (checksFirst) {
                map.verify();
            } else {
                after(CHECK_DELAY_SECONDS, map::verifyInUse);
            }
            return map;
        } catch (RocksDBException e) {
            if (e.getStatus() == null || e.getStatus().getCode() == Status.Code.IOError) {
                throw e;
            }
            LOG.warn("A saved map is damaged: {}. Check the disk.", e.getMessage());
            return null;
        }
    }

    /** A table's file never changes, and its blocks have checksums. */
    private static boolean isTable(String name) {
        return name.endsWith(".sst");
    }

    /** RocksDB takes damage at the end of its manifest for a torn write, and would silently open an earlier state. */
    private static long checksumOf(String name, Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            in.skipNBytes(isTable(name) ? Math.max(0, Files.size(file) - TABLE_TAIL_BYTES) : 0);
            return Hashing.hash(in.readAllBytes());
        }
    }

    /**
     * Changes arrive as whole sorted files, so there is no write buffer and no log to tune. Filters and indexes stay in memory,
     * at about two bytes an entry. Blocks are cached by the operating system alone: keys are hashes, so a cache of our own would
     * seldom be hit, and it makes each miss half as dear again.
     */
    private static Options newOptions() {
        BlockBasedTableConfig tables = new BlockBasedTableConfig()
                .setNoBlockCache(true)
                .setBlockSize(BLOCK_BYTES)
                .setIndexSearchType(IndexSearchType.kInterpolation)
                .setFilterPolicy(new BloomFilter(BLOOM_BITS_PER_KEY));
        Options options = new Options()
                .setCreateIfMissing(true)
                .setTableFormatConfig(tables)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setLevel0FileNumCompactionTrigger(
                        ThreadLocalRandom.current().nextInt(LEAST_FILES_PER_COMPACTION, MOST_FILES_PER_COMPACTION + 1))
                // RocksMap holds writes up itself.
                .setLevel0SlowdownWritesTrigger(4 * MOST_FILES_PER_COMPACTION)
                .setLevel0StopWritesTrigger(4 * MOST_FILES_PER_COMPACTION)
                .setMaxBytesForLevelBase(512 << 20)
                .setMaxBytesForLevelMultiplier(6)
                .setMaxBackgroundJobs(2)
                .setMaxFileOpeningThreads(1)
                .setBytesPerSync(1 << 20)
                .setAllowFAllocate(false)
                .setWriteBufferSize(1 << 20)
                .setMaxManifestFileSize(1 << 20)
                .setInfoLogLevel(InfoLogLevel.ERROR_LEVEL)
                .setKeepLogFileNum(1)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0);
        options.getEnv().setBackgroundThreads(2);
        return options;
    }
}
