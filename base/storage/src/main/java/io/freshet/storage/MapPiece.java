package io.freshet.storage;

import io.freshet.core.codec.Tag;
import org.jspecify.annotations.Nullable;

/** Part of a map in a checkpoint: all its entries, or else a map on disk and then the changes to that. */
public sealed interface MapPiece {
    /** Keys and values in turn, as byte strings. */
    @Tag(1)
    record Entries(byte[] packed) implements MapPiece {}

    /**
     * The map lies on one of the checkpoint's maps on disk.
     *
     * @param size with the changes that follow, like {@code byteSize}
     * @param ceiling the highest rank of a key on disk, if it is known
     * @param slot which part of that map is this one's, if it is a {@linkplain Packs pack}
     */
    @Tag(2)
    record OnDisk(
            int index,
            long size,
            long byteSize,
            @Nullable Long ceiling,
            @Nullable Integer slot) implements MapPiece {}

    /** Like {@link Entries}, with NULL for the value of a key that is removed. The disk may have some of them already. */
    @Tag(3)
    record Changes(byte[] packed) implements MapPiece {}

    /** Comes first, with about how much follows, so that the map's pages need never be split. */
    @Tag(4)
    record Expected(long entries, long bytes) implements MapPiece {}

    /** The next {@link io.freshet.core.storage.PackedPages} of a map that is all in memory. */
    @Tag(5)
    record Pages(byte[] packed) implements MapPiece {}

    default int packedBytes() {
        return switch (this) {
            case Entries(byte[] packed) -> packed.length;
            case Changes(byte[] packed) -> packed.length;
            case Pages(byte[] packed) -> packed.length;
            case OnDisk _, Expected _ -> 0;
        };
    }
}
