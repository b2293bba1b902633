package io.freshet.core.storage;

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

    /** Frees its space. Any thread may, at any time and more than once. */
    void close();
}
