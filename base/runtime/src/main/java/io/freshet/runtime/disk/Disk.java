package io.freshet.runtime.disk;

import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.Scratch;
import io.freshet.core.storage.ScratchFile;
import io.freshet.core.storage.ScratchFiles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's folder. Paths are relative to it, with {@code /} between names.
 *
 * <p>Calls block, may come from any thread, and throw {@link DiskException}. Creating, renaming and deleting a file are
 * durable when they return. What is written to a file is durable only after {@link DiskFile#sync}.
 */
public interface Disk extends Scratch, ScratchFiles {
    /** Opens a file for reading and writing. It is created, with its folders, if it is missing. */
    DiskFile open(String path);

    /** Whether there is a file at this path. */
    boolean exists(String path);

    /** When a file was last written, by the wall clock, or 0 if that is unknown. */
    long writtenMicros(String path);

    /** The names of the files directly in a folder, sorted. A missing folder has none. */
    List<String> list(String folder);

    /** Renames a file within its folder atomically, replacing any file of the new name. */
    void rename(String from, String to);

    /** Deletes a file if it exists. Whoever has it open can still read it. */
    void delete(String path);

    /** Deletes files in this order. It need not be durable, and their space may be freed a little later. */
    default void deleteAll(List<String> paths) {
        paths.forEach(this::delete);
    }

    /** The space that this start has freed by deleting the last one's scratch files. */
    default long clearedBytes() {
        return 0;
    }

    /** Durably saves one of this disk's maps as new files, whose paths are {@code prefix} and their names. */
    List<DiskMap.SavedFile> saveMap(DiskMap map, String prefix);

    /** A map that starts equal to a saved one and leaves its files alone, or null if they are damaged or missing. */
    @Nullable
    DiskMap openMap(String prefix, List<DiskMap.SavedFile> files);

    /**
     * Like {@link #openMap}, but big files may be checked afterwards. No read gives damaged entries. Damage that shows later
     * stops the node, whose next start checks every file first.
     */
    default @Nullable DiskMap openMapQuickly(String prefix, List<DiskMap.SavedFile> files) {
        return openMap(prefix, files);
    }

    /** Gives one of this disk's finished scratch files a path too, without copying or syncing it. */
    void saveFile(ScratchFile file, String path);

    /** A scratch file that is equal to a saved one, and leaves that alone. */
    ScratchFile openFile(String path);
}
