package io.freshet.runtime.real;

import io.freshet.core.Check;
import io.freshet.core.storage.DiskMap;
import io.freshet.runtime.disk.DiskException;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** One RocksDB. Changes are written as a sorted file, which it takes over. */
final class RocksMap implements DiskMap {
    /** Snapshots are read on any thread for any time, so only the collector knows when one may be closed. */
    private static final Cleaner CLEANER = Cleaner.create();

    /** Each uncompacted file costs every lookup a search, so beyond this many a write waits. */
    private static final int MAX_UNCOMPACTED_FILES = RocksMaps.MOST_FILES_PER_COMPACTION + 8;

    private static final Duration COMPACTION_POLL = Duration.ofMillis(10);

    private final RocksMaps maps;
    private final Database database;

    /** Making an iterator is a third of a short search. One keeps its files from being deleted, so each write ends it. */
    private record Spare(ReadOptions options, RocksIterator entries) {}

    /** It is closed and deleted when the map and all its snapshots have let go. */
    private record Database(RocksDB rocks, Path folder, AtomicInteger holders, AtomicReference<@Nullable Spare> spare) {
        RocksIterator iterator(ReadOptions options) {
            Spare last = spare.get();
            return last != null && last.options.equals(options) && spare.compareAndSet(last, null)
                    ? last.entries
                    : rocks.newIterator(options);
        }

        /** Closes the spare iterator, and keeps this one instead. */
        void setSpare(@Nullable Spare next) {
            Spare last = spare.getAndSet(next);
            if (last != null) {
                last.entries.close();
            }
        }

        void release() {
            if (holders.decrementAndGet() == 0) {
                rocks.close();
                RocksMaps.delete(folder);
            }
        }
    }

    RocksMap(RocksMaps maps, Path folder) throws IOException, RocksDBException {
        this.maps = maps;
        this.database = new Database(
                RocksDB.open(maps.options(), folder.toString()), folder, new AtomicInteger(1), new AtomicReference<>());
        CLEANER.register(this, database::release);
        leaveSequenceZero();
    }

    /**
     * A compaction takes a snapshot with sequence number 0 for no snapshot, and drops entries that only that one sees. Taking
     * over a file need not use up a number, so a new map stays at 0, and a saved one may be there. This changes no entry.
     */
    private void leaveSequenceZero() throws RocksDBException {
        if (database.rocks.getLatestSequenceNumber() == 0) {
            try (WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
                    WriteBatch nothing = new WriteBatch()) {
                nothing.deleteRange(new byte[0], new byte[0]);
                database.rocks.write(unlogged, nothing);
            }
        }
        Check.that(database.rocks.getLatestSequenceNumber() > 0, "%s is at sequence number 0", database.folder);
    }

    @Override
    public void write(Consumer<Writer> changes) {
        write(List.of(changes), tasks -> tasks.forEach(Runnable::run));
    }

    @Override
    public void write(List<Consumer<Writer>> parts, Consumer<List<Runnable>> runner) {
        List<Path> files = Stream.generate(maps::nextFolder).limit(parts.size()).toList();
        hold("write", this, () -> {
            database.setSpare(null);
            awaitCompaction();
            try {
                runner.accept(IntStream.range(0, parts.size())
                        .<Runnable>mapToObj(part -> () -> prepareFile(files.get(part), parts.get(part)))
                        .toList());
                ingest(files.stream().filter(Files::exists).map(Path::toString).toList());
            } finally {
                for (Path file : files) {
                    Files.deleteIfExists(file);
                }
            }
            return files;
        });
    }

    private void ingest(List<String> files) throws RocksDBException {
        if (!files.isEmpty()) {
            try (IngestExternalFileOptions moving = new IngestExternalFileOptions().setMoveFiles(true)) {
                database.rocks.ingestExternalFile(files, moving);
            }
        }
    }

    /** Leaves no file if there are no changes. */
    private void prepareFile(Path file, Consumer<Writer> changes) {
        var _ = RocksMaps.attempt("write", file, () -> {
            if (writeFile(file, changes)) {
                // The writer drops the file from the page cache. Lookups would bring it back a block at a time, on a
                // loop.
                Files.copy(file, OutputStream.nullOutputStream());
            } else {
                Files.deleteIfExists(file);
            }
            return file;
        });
    }

    @Override
    public Snapshot snapshot() {
        return hold("read", this, View::new);
    }

    @Override
    public DiskMap copy() {
        Path folder = maps.nextFolder();
        return hold("copy", this, () -> {
            linkInto(folder);
            return new RocksMap(maps, folder);
        });
    }

    /** Makes a folder that opens as this map is now, out of hard links to its tables and copies of its other files. */
    void linkInto(Path folder) {
        var _ = hold("copy", this, () -> {
            try (Checkpoint checkpoint = Checkpoint.create(database.rocks)) {
                checkpoint.createCheckpoint(folder.toString());
            }
            return folder;
        });
        var _ = read(this, () -> {
            RocksManifest.check(folder);
            return folder;
        });
    }

    /** Reads every block. */
    void verify() throws RocksDBException {
        try {
            database.rocks.verifyChecksum();
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    void verifyInUse() {
        var _ = read(this, () -> {
            verify();
            return this;
        });
    }

    private <T extends @Nullable Object> T read(Object holder, RocksMaps.Work<T> work) {
        return this.<T>hold("read", holder, _ -> true, work);
    }

    private void awaitCompaction() throws RocksDBException {
        while (Integer.parseInt(database.rocks.getProperty("rocksdb.num-files-at-level0")) > MAX_UNCOMPACTED_FILES
                && database.rocks.getLongProperty("rocksdb.background-errors") == 0) {
            LockSupport.parkNanos(COMPACTION_POLL.toNanos());
        }
    }

    /** Returns false if there were no changes, of which RocksDB can't make a file. */
    private boolean writeFile(Path file, Consumer<Writer> changes) throws IOException, RocksDBException {
        try (EnvOptions plain = new EnvOptions().setBytesPerSync(1 << 20);
                SstFileWriter out = new SstFileWriter(plain, maps.options())) {
            out.open(file.toString());
            boolean[] any = {false};
            changes.accept((key, value) -> {
                any[0] = true;
                try {
                    if (value == null) {
                        out.delete(key);
                    } else {
                        out.put(key, value);
                    }
                } catch (RocksDBException e) {
                    throw new DiskException("cannot write " + file + ": " + e.getMessage(), e);
                }
            });
            if (any[0]) {
                out.finish();
            }
            return any[0];
        }
    }

    /** A compaction that meets damage fails the next write or copy, which may also fail for want of room. */
    private <T extends @Nullable Object> T hold(String verb, Object holder, RocksMaps.Work<T> work) {
        return this.<T>hold(
                verb, holder, e -> e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption, work);
    }

    /** Keeps the cleaner away from {@code holder} while native code uses what it holds. */
    private <T extends @Nullable Object> T hold(
            String verb, Object holder, Predicate<RocksDBException> isDamage, RocksMaps.Work<T> work) {
        try {
            return RocksMaps.<T>attempt(verb, database.folder, () -> {
                try {
                    return work.run();
                } catch (RocksDBException e) {
                    if (isDamage.test(e)) {
                        maps.reportDamage(RocksMaps.failure(verb, database.folder, e));
                    }
                    throw e;
                }
            });
        } finally {
            Reference.reachabilityFence(holder);
        }
    }

    private final class View implements Snapshot {
        private final org.rocksdb.Snapshot snapshot = database.rocks.getSnapshot();
        private final ReadOptions lookups = new ReadOptions().setSnapshot(snapshot);

        View() {
            database.holders.incrementAndGet();
            CLEANER.register(this, releasing(database, snapshot, lookups));
        }

        private static Runnable releasing(Database database, org.rocksdb.Snapshot snapshot, ReadOptions lookups) {
            return () -> {
                database.setSpare(null);
                lookups.close();
                database.rocks.releaseSnapshot(snapshot);
                database.release();
            };
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            return RocksMap.this.<byte @Nullable []>read(this, () -> database.rocks.get(lookups, key));
        }

        @Override
        public void scan(byte[] from, byte @Nullable [] to, Visitor visitor) {
            if (to == null) {
                walk(lookups, entries -> entries.seek(from), RocksIterator::next, visitor);
                return;
            }
            // The bound keeps a search from walking through the removed keys beyond it. Such scans don't come back for
            // more.
            try (org.rocksdb.Slice end = new org.rocksdb.Slice(to);
                    ReadOptions bounded = new ReadOptions()
                            .setSnapshot(snapshot)
                            .setFillCache(false)
                            .setIterateUpperBound(end)) {
                walk(bounded, entries -> entries.seek(from), RocksIterator::next, visitor);
            }
        }

        @Override
        public void scanBack(byte[] before, Visitor visitor) {
            walk(
                    lookups,
                    entries -> entries.seekForPrev(before),
                    RocksIterator::prev,
                    (key, value) -> Arrays.equals(key, before) || visitor.visit(key, value));
        }

        private void walk(
                ReadOptions options, Consumer<RocksIterator> start, Consumer<RocksIterator> step, Visitor visitor) {
            read(this, () -> {
                RocksIterator entries = database.iterator(options);
                try {
                    start.accept(entries);
                    while (entries.isValid() && visitor.visit(entries.key(), entries.value())) {
                        step.accept(entries);
                    }
                    entries.status();
                } finally {
                    if (options.equals(lookups)) {
                        database.setSpare(new Spare(options, entries));
                    } else {
                        entries.close();
                    }
                }
                return visitor;
            });
        }
    }
}
