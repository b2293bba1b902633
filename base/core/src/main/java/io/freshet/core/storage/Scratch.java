package io.freshet.core.storage;

/** Where a node puts what its memory has no room for. Any thread may use it. */
public interface Scratch {
    /** An empty map. */
    DiskMap newMap();

    /** Says that a map or a mapped file has been let go, so that its files are freed soon and not at the collector's leisure. */
    void reclaimMaps();

    /** How many more bytes fit on the disk. */
    long freeBytes();
}
