package io.freshet.core.storage;

import java.lang.foreign.MemorySegment;

/**
 * A file that is written once, from start to end, and then only read. It outlives the process only if it is saved. Calls
 * block, and throw if the disk fails or the file has been closed. Any number of threads may read at once.
 */
public interface ScratchFile {
    void append(byte[] bytes, int length);

    /** Fills the start of the array, or throws if the file is too short for that. */
    void read(long position, byte[] into, int length);

    /** Hints that so many bytes are about to be read at each of the first {@code count} of these positions. */
    default void prefetch(long[] positions, int count, int length) {}

    /**
     * Ends the file, which has this length, and gives its bytes to be read at the speed of memory while the machine has them
     * cached. Its space is freed once those can't be reached.
     */
    default MemorySegment map(long length) {
        byte[] all = new byte[Math.toIntExact(length)];
        read(0, all, all.length);
        close();
        return MemorySegment.ofArray(all);
    }

    /** Frees its space. Any thread may, at any time and more than once. */
    void close();
}
