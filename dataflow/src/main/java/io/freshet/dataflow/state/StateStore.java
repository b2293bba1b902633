package io.freshet.dataflow.state;

/** Makes the structures of one key range, and accounts for their memory. */
public interface StateStore {
    /** What a search gives in place of an entry when there is none. */
    int NONE = 0;

    static StateStore inMemory() {
        return new HeapStore(null);
    }

    /** A table with this many words in each entry. */
    KeyedTable table(int words);

    RowIndex index();

    SortedBag sortedBag();

    RankedBag rankedBag();

    Blobs blobs();

    WordLists wordLists();

    /** A store whose memory is counted on its own, and in this one too. */
    StateStore part();

    /** The memory that all the structures take. */
    long bytes();
}
