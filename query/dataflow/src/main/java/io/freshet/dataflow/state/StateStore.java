package io.freshet.dataflow.state;

/** Makes the structures of one key range, and accounts for their memory. */
public interface StateStore {
    /** What a search gives in place of an entry when there is none. */
    int NONE = 0;

    static StateStore inMemory() {
        return new HeapStore(null, null);
    }

    /** A store whose structures go to disk when they are big or it is short of memory. */
    static StateStore spillingTo(Overflow overflow) {
        return new HeapStore(overflow);
    }

    /** A table with this many words in each entry. */
    KeyedTable table(int words);

    /** An index whose key is a row's first so many values. Each search must be followed to its end, unless it is changed first. */
    RowIndex index(int keyColumns);

    Tally tally();

    SortedBag sortedBag();

    RankedBag rankedBag();

    /** A store whose memory is counted on its own, and in this one too. */
    StateStore part();

    /** The memory that all the structures take. */
    long bytes();

    /** Counts memory that is taken outside its structures or, when negative, given back. */
    void account(long change);

    /** How much of the whole store's memory is copies of what is on disk, which it could do without. */
    long cachedBytes();

    /** How much of its state is on disk. */
    long diskBytes();

    /** Starts to spill if memory is short, and waits for that if it is very short. It may be called at any time. */
    void relieve();

    /** Like {@link #relieve}, while no operator is at work, which lets it do more. */
    void relieveBetweenPasses();

    /** Does a few milliseconds of moving state to files, between passes, or returns false if there is none to do. */
    boolean tidy();

    /** Whether {@link #tidy} may have anything to do. */
    boolean isUntidy();

    /** Says that this step takes several passes, so that work which can wait until it has ended should. */
    void expectBurst();

    /** The first step is the fill, which may take more memory than later ones. */
    void stepEnded();

    /** Has an operator's own fields saved and loaded with the structures. Any that outlasts a step needs this. */
    void keep(Tape.Part part);

    /** Frees what the structures of a {@link #part} hold, whatever their condition. They can't be used again, and aren't saved. */
    void discard();

    /** Saves the whole store, between steps. */
    void save(Tape.Sink sink);

    /** Loads what a store of the same program saved, before any step. */
    void load(Tape.Source source);

    /** Frees the whole store's files, after which it can't be used. Any thread may, at any time. */
    void close();
}
