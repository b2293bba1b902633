package io.freshet.consensus.storage;

import io.freshet.core.storage.DiskMap;
import java.util.ArrayList;
import java.util.List;

/** A stretch of a file of one of a checkpoint's maps, with the whole file's checksum. */
public record FilePart(int map, String name, long checksum, long offset, int length) {
    private static final int MAX_BYTES = 4 << 20;

    /** The parts that make up every file. An empty file has one, of no bytes. */
    public static List<FilePart> allOf(CheckpointLog.Manifest checkpoint) {
        List<FilePart> parts = new ArrayList<>();
        for (int map = 0; map < checkpoint.files().size(); map++) {
            for (DiskMap.SavedFile file : checkpoint.files().get(map)) {
                for (long at = 0; at == 0 || at < file.size(); at += MAX_BYTES) {
                    parts.add(new FilePart(
                            map, file.name(), file.checksum(), at, (int) Math.min(MAX_BYTES, file.size() - at)));
                }
            }
        }
        return parts;
    }
}
