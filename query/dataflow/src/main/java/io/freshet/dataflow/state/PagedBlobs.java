package io.freshet.dataflow.state;

import java.util.Arrays;

/** A record is its length and its bytes. */
final class PagedBlobs implements Blobs, Tape.Part {
    private final Arena arena;
    private long size;

    PagedBlobs(HeapStore store) {
        this.arena = new Arena(store);
    }

    @Override
    public int add(byte[] bytes, int offset, int length) {
        int blob = allocate(length);
        arena.putBytes(blob, Integer.BYTES, bytes, offset, length);
        return blob;
    }

    @Override
    public int allocate(int length) {
        int blob = arena.allocate(Integer.BYTES + length);
        arena.putInt(blob, 0, length);
        size++;
        return blob;
    }

    @Override
    public byte[] get(int blob) {
        return Arrays.copyOfRange(page(blob), start(blob), start(blob) + length(blob));
    }

    @Override
    public byte[] page(int blob) {
        return arena.page(blob);
    }

    @Override
    public int start(int blob) {
        return Arena.offset(blob) + Integer.BYTES;
    }

    @Override
    public int length(int blob) {
        return arena.getInt(blob, 0);
    }

    @Override
    public void remove(int blob) {
        if (--size == 0) {
            arena.clear();
        } else {
            arena.free(blob, Integer.BYTES + arena.getInt(blob, 0));
        }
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
