package io.freshet.worker.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.controller.placement.SavedRange;
import io.freshet.core.codec.Codec;
import io.freshet.core.storage.ScratchFile;
import io.freshet.dataflow.RangeDataflow;
import io.freshet.dataflow.state.Tape;
import io.freshet.runtime.ThisBuild;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All of a worker's checkpoints. */
public final class Checkpoints {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);
    private static final String FOLDER = "checkpoints";
    private static final String MANIFEST = "manifest";
    private static final String PAGES = "pages";
    static final Codec<Manifest> MANIFESTS = Codec.of(Manifest.class);

    /** Other nodes may share the disk, and their logs can't wait. */
    private static final long DISK_RESERVE_BYTES = 2L << 30;

    private final Disk disk;
    private final Map<SavedRange.Id, Manifest> finished = new LinkedHashMap<>();
    private long version;

    /** Reads what the folder has, and deletes whatever is unfinished, damaged or another build's. */
    public Checkpoints(Disk disk) {
        this.disk = disk;
        List<String> files =
                disk.list(FOLDER).stream().map(name -> FOLDER + "/" + name).toList();
        files.stream().filter(path -> path.endsWith(MANIFEST)).forEach(this::readManifest);
        disk.deleteAll(files.stream()
                .filter(path -> finished.keySet().stream().noneMatch(id -> path.startsWith(prefix(id))))
                .toList());
    }

    /** Rises whenever {@link #all} changes. */
    public synchronized long version() {
        return version;
    }

    public synchronized List<SavedRange> all() {
        return finished.values().stream().map(Manifest::saved).toList();
    }

    public synchronized Optional<Manifest> find(SavedRange.Id id) {
        return Optional.ofNullable(finished.get(id));
    }

    public boolean hasRoomFor(long bytes) {
        return disk.freeBytes() > bytes + DISK_RESERVE_BYTES;
    }

    synchronized Optional<Manifest> newestOf(long run) {
        return ofRun(run).stream().findFirst().flatMap(saved -> find(saved.id()));
    }

    /** Opens all but its manifest, by their names within it. They can be read even once it has been discarded. */
    Map<String, DiskFile> openFiles(SavedRange.Id id) {
        Map<String, DiskFile> files = new LinkedHashMap<>();
        try {
            for (String path : pathsOf(id)) {
                if (!path.endsWith(MANIFEST)) {
                    files.put(path.substring(prefix(id).length()), disk.open(path));
                }
            }
            if (find(id).isEmpty()) {
                throw new DiskException("its checkpoint has gone", null);
            }
            return files;
        } catch (DiskException e) {
            files.values().forEach(DiskFile::close);
            throw e;
        }
    }

    /** Makes a copy of what {@link #openFiles} gave elsewhere part of a checkpoint here. After the last, {@link #finish} or {@link #discard} them. */
    void adopt(SavedRange.Id id, String name, ScratchFile file) {
        disk.saveFile(file, prefix(id) + name);
    }

    /** Writes one slice's state, which must stand still meanwhile. After the last, {@link #finish} or {@link #discard} them. */
    public void write(SavedRange.Id id, int slice, RangeDataflow dataflow) {
        BlockFile.write(
                disk,
                prefix(id) + slice + "." + PAGES,
                pages -> dataflow.save(new Tape.Sink() {
                    private int files;

                    @Override
                    public void write(ByteBuffer block) {
                        pages.accept(block);
                    }

                    @Override
                    public void keep(ScratchFile file) {
                        disk.saveFile(file, pathOf(id, slice, files++));
                    }
                }));
    }

    /** Makes a checkpoint count, and discards its run's oldest. */
    public void finish(Manifest manifest) {
        SavedRange.Id id = manifest.saved().id();
        BlockFile.write(disk, prefix(id) + MANIFEST, blocks -> {
            blocks.accept(ByteBuffer.wrap(ThisBuild.ID.getBytes(UTF_8)));
            blocks.accept(ByteBuffer.wrap(MANIFESTS.encode(manifest)));
        });
        add(manifest).forEach(this::discard);
    }

    /** Loads one slice of a checkpoint into a new dataflow, or throws. */
    public void read(Manifest manifest, int slice, RangeDataflow dataflow) {
        SavedRange.Id id = manifest.saved().id();
        try (BlockFile pages = new BlockFile(disk, prefix(id) + slice + "." + PAGES)) {
            dataflow.load(new Tape.Source() {
                private int files;

                @Override
                public ByteBuffer read() {
                    return pages.read();
                }

                @Override
                public ScratchFile nextFile() {
                    return disk.openFile(pathOf(id, slice, files++));
                }
            });
        }
    }

    private synchronized void forget(SavedRange.Id id) {
        if (finished.remove(id) != null) {
            version++;
        }
    }

    /** Deletes a checkpoint, finished or not, as far as the disk allows. The next start clears what is left. */
    public void discard(SavedRange.Id id) {
        forget(id);
        try {
            disk.deleteAll(pathsOf(id).stream()
                    .sorted(Comparator.comparing(path -> !path.endsWith(MANIFEST)))
                    .toList());
        } catch (DiskException e) {
            LOG.warn("A checkpoint could not be deleted: {}", e.getMessage());
        }
    }

    /** Deletes all of a run's, which share its files. */
    public void discardAll(long run) {
        ofRun(run).forEach(saved -> discard(saved.id()));
    }

    /** Returns those of the same run that it outdoes. The controller discards them too, but it may be away. */
    private synchronized List<SavedRange.Id> add(Manifest manifest) {
        SavedRange.Id added = manifest.saved().id();
        finished.put(added, manifest);
        version++;
        List<SavedRange> ofRun = ofRun(added.run());
        return ofRun.stream()
                .filter(saved -> saved.isOutdoneBy(ofRun))
                .map(SavedRange::id)
                .toList();
    }

    private List<SavedRange> ofRun(long run) {
        return all().stream()
                .filter(saved -> saved.run().id() == run)
                .sorted(Comparator.comparingLong(saved -> -saved.moment().seq()))
                .toList();
    }

    private void readManifest(String path) {
        try (BlockFile file = new BlockFile(disk, path)) {
            if (new String(file.read().array(), UTF_8).equals(ThisBuild.ID)) {
                Manifest manifest = MANIFESTS.decode(file.read().array());
                finished.put(manifest.saved().id(), manifest);
            }
        } catch (DiskException e) {
            LOG.info("Dropping a checkpoint: {}", e.getMessage());
        }
    }

    private List<String> pathsOf(SavedRange.Id id) {
        return disk.list(FOLDER).stream()
                .map(name -> FOLDER + "/" + name)
                .filter(path -> path.startsWith(prefix(id)))
                .toList();
    }

    private static String prefix(SavedRange.Id id) {
        return FOLDER + "/" + id.run() + "-" + id.seq() + ".";
    }

    private static String pathOf(SavedRange.Id id, int slice, int file) {
        return prefix(id) + slice + "." + file + ".sorted";
    }
}
