package io.freshet.connect.api;

import io.freshet.core.storage.Slice;
import io.freshet.source.log.RowBlock;
import java.util.List;

/** Makes some of a {@link Chunk}'s rows into the blocks that the log takes. It is for one thread. */
public final class ChunkRows {
    private final RowBlock.Sorter sorter;
    private final boolean counted;

    /** @param bytes about how long the rows will be together */
    public ChunkRows(Part part, int bytes) {
        this.sorter = new RowBlock.Sorter(bytes);
        this.counted = part.counted();
    }

    /** Takes a row under its {@linkplain Keys key}. */
    public void add(Slice key, Slice row) {
        sorter.add(counted ? Keys.numbered(key, 0) : key, row);
    }

    public List<RowBlock> finish() {
        return sorter.finish();
    }
}
