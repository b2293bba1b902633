package io.freshet.dataflow.state;

/** Linked lists in an arena. */
final class PagedWordLists implements WordLists, Tape.Part {
    private static final int WORD = 0;
    private static final int NEXT = Long.BYTES;
    private static final int BYTES = NEXT + Integer.BYTES;

    private final Arena arena;
    private long size;

    PagedWordLists(HeapStore store) {
        this.arena = new Arena(store);
    }

    @Override
    public int push(int list, long word) {
        int link = arena.allocate(BYTES);
        arena.putLong(link, WORD, word);
        arena.putInt(link, NEXT, list);
        size++;
        return link;
    }

    @Override
    public long first(int list) {
        return arena.getLong(list, WORD);
    }

    @Override
    public int pop(int list) {
        int rest = arena.getInt(list, NEXT);
        if (--size == 0) {
            arena.clear();
        } else {
            arena.free(list, BYTES);
        }
        return rest;
    }

    @Override
    public void discard() {
        arena.clear();
    }

    @Override
    public void transfer(Tape tape) {
        arena.transfer(tape);
        size = tape.word(size);
    }
}
