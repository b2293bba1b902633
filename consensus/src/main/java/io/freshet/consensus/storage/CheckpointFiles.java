package io.freshet.consensus.storage;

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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The files of the maps on disk that checkpoints refer to, in one folder. Each name starts with its checkpoint's id. */
final class CheckpointFiles {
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
        env.<@Nullable List<DiskMap>>offload(
                () -> {
                    List<DiskMap> maps = new ArrayList<>();
                    for (List<SavedFile> ofMap : files) {
                        DiskMap map = disk.openMap(prefixOf(id, maps.size()), ofMap);
                        if (map == null) {
                            return null;
                        }
                        maps.add(map);
                    }
                    return maps;
                },
                done);
    }

    /** The result is null if the file is gone or cut short. */
    void read(long id, FilePart part, Consumer<byte @Nullable []> done) {
        env.<byte @Nullable []>offload(
                () -> {
                    if (!disk.exists(pathOf(id, part))) {
                        return null;
                    }
                    try (DiskFile file = disk.open(pathOf(id, part))) {
                        byte[] bytes = file.read(part.offset(), part.length());
                        return bytes.length == part.length() ? bytes : null;
                    }
                },
                done);
    }

    /** Calls back once the bytes are durable. */
    void write(long id, FilePart part, byte[] bytes, Runnable done) {
        env.offload(
                () -> {
                    try (DiskFile file = disk.open(pathOf(id, part))) {
                        file.write(part.offset(), ByteBuffer.wrap(bytes));
                        file.sync();
                    }
                },
                done);
    }

    /** Deletes the files of every checkpoint but the one with this id. */
    void keepOnly(@Nullable Long id, Runnable done) {
        env.offload(
                () -> disk.list(folder).stream()
                        .filter(name -> id == null || !name.startsWith(nameOf(id)))
                        .forEach(name -> disk.delete(folder + "/" + name)),
                done);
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
