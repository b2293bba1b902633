package io.freshet.consensus.storage;

import io.freshet.consensus.storage.CheckpointLog.Manifest;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.DiskMap.SavedFile;
import io.freshet.runtime.Env;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskFile;
import io.freshet.storage.Storage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The files of the maps on disk that checkpoints refer to, in one folder. Each name starts with its checkpoint's id. A file
 * that is being fetched is named by its contents instead, so that a later attempt goes on with it, even for a later checkpoint.
 */
final class CheckpointFiles {
    private static final String FETCHED = "fetched-";

    private final Env env;
    private final Disk disk;
    private final String folder;

    CheckpointFiles(Env env, String folder) {
        this.env = env;
        this.disk = env.disk();
        this.folder = folder;
    }

    void save(Storage storage, long id, List<DiskMap> maps, Consumer<List<List<SavedFile>>> done) {
        storage.save(maps, map -> prefixOf(id, map), done);
    }

    /** Opens and verifies the maps. The result is null if any is damaged. */
    void open(long id, List<List<SavedFile>> files, Consumer<@Nullable List<DiskMap>> done) {
        open(id, files, disk::openMap, done);
    }

    /** Like {@link #open}, for a start, which need not wait until big files have been read. */
    void openOwn(long id, List<List<SavedFile>> files, Consumer<@Nullable List<DiskMap>> done) {
        open(id, files, disk::openMapQuickly, done);
    }

    private void open(
            long id,
            List<List<SavedFile>> files,
            BiFunction<String, List<SavedFile>, @Nullable DiskMap> opener,
            Consumer<@Nullable List<DiskMap>> done) {
        env.<@Nullable List<DiskMap>>offload(
                () -> {
                    List<DiskMap> maps = new ArrayList<>();
                    for (List<SavedFile> ofMap : files) {
                        DiskMap map = opener.apply(prefixOf(id, maps.size()), ofMap);
                        if (map == null) {
                            return null;
                        }
                        maps.add(map);
                    }
                    return maps;
                },
                done);
    }

    /** The result is null if the file is gone or cut short. An empty one needn't exist. */
    void read(long id, FilePart part, Consumer<byte @Nullable []> done) {
        env.<byte @Nullable []>offload(
                () -> {
                    if (!disk.exists(pathOf(id, part))) {
                        return part.length() == 0 ? new byte[0] : null;
                    }
                    try (DiskFile file = disk.open(pathOf(id, part))) {
                        byte[] bytes = file.read(part.offset(), part.length());
                        return bytes.length == part.length() ? bytes : null;
                    }
                },
                done);
    }

    /** Deletes the fetched files that this checkpoint has no use for, and gives what it lacks of the others. */
    void missingParts(Manifest checkpoint, Consumer<List<FilePart>> done) {
        env.<List<FilePart>>offload(
                () -> {
                    List<FilePart> parts = FilePart.allOf(checkpoint);
                    Set<String> wanted = parts.stream()
                            .map(part -> fetchedName(checkpoint, part))
                            .collect(Collectors.toSet());
                    deleteIf(name -> name.startsWith(FETCHED) && !wanted.contains(name));
                    return parts.stream().filter(part -> !has(checkpoint, part)).toList();
                },
                done);
    }

    /** Calls back once the bytes are durable. */
    void write(Manifest checkpoint, FilePart part, byte[] bytes, Runnable done) {
        env.offload(
                () -> {
                    try (DiskFile file = disk.open(fetchedPath(checkpoint, part))) {
                        file.write(part.offset(), ByteBuffer.wrap(bytes));
                        file.sync();
                    }
                },
                done);
    }

    /** Makes the fetched files those of the checkpoint with this id. */
    void claim(Manifest fetched, long id, Runnable done) {
        env.offload(
                () -> FilePart.allOf(fetched).stream()
                        .filter(part -> part.offset() == 0)
                        .forEach(part -> disk.rename(fetchedPath(fetched, part), pathOf(id, part))),
                done);
    }

    void dropFetched(Runnable done) {
        env.offload(() -> deleteIf(name -> name.startsWith(FETCHED)), done);
    }

    /** Deletes the files of every checkpoint but the one with this id. */
    void keepOnly(@Nullable Long id, Runnable done) {
        env.offload(
                () -> deleteIf(name -> !name.startsWith(FETCHED) && (id == null || !name.startsWith(nameOf(id)))),
                done);
    }

    private void deleteIf(Predicate<String> unwanted) {
        disk.list(folder).stream().filter(unwanted).forEach(name -> disk.delete(folder + "/" + name));
    }

    /** A part that a loss of power tore is found when the maps are opened. */
    private boolean has(Manifest checkpoint, FilePart part) {
        if (!disk.exists(fetchedPath(checkpoint, part))) {
            return false;
        }
        try (DiskFile file = disk.open(fetchedPath(checkpoint, part))) {
            return file.size() >= part.offset() + part.length();
        }
    }

    private String fetchedPath(Manifest checkpoint, FilePart part) {
        return folder + "/" + fetchedName(checkpoint, part);
    }

    private static String fetchedName(Manifest checkpoint, FilePart part) {
        long contents = part.checksum() == 0 ? checkpoint.id() : part.checksum();
        return FETCHED + nameOf(contents) + part.map() + "-" + part.name();
    }

    private String pathOf(long id, FilePart part) {
        return prefixOf(id, part.map()) + part.name();
    }

    private String prefixOf(long id, int map) {
        return folder + "/" + nameOf(id) + map + "-";
    }

    private static String nameOf(long id) {
        return HexFormat.of().toHexDigits(id) + "-";
    }
}
