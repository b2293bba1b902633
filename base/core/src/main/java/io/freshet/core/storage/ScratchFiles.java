package io.freshet.core.storage;

/** Where a worker puts the state that its memory has no room for. Any thread may use it. */
public interface ScratchFiles {
    /** An empty file. */
    ScratchFile newFile();

    /** How many more bytes fit on the disk. */
    long freeBytes();
}
