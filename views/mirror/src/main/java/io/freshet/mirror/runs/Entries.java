package io.freshet.mirror.runs;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;

/**
 * One index of a run: for each row its key and then its place, in the order of those bytes. Rows that agree in both have one entry.
 * In a block, each is how many bytes it shares with the one before, how many follow, and those.
 */
record Entries(Blocks blocks, long size) {
    static final int PER_BLOCK = 16;

    /** Where many rows share a key, guessing gets nowhere. */
    private static final int MOST_GUESSES = 6;

    static final int PLACE_BYTES = Integer.BYTES;
    static final int MOST_BYTES = IndexKey.MOST_BYTES + PLACE_BYTES;

    /** Appends a row's entry. */
    static void append(IndexKey.Encoder key, long place, byte[] row, int offset, ByteArrayList out) {
        int start = out.size();
        key.append(row, offset, out);
        int at = Math.min(out.size(), start + IndexKey.MOST_BYTES);
        out.size(at + PLACE_BYTES);
        for (int i = 0; i < PLACE_BYTES; i++) {
            out.elements()[at + i] = (byte) (place >>> (Byte.SIZE * (PLACE_BYTES - 1 - i)));
        }
    }

    /** Takes different entries in order. */
    static final class Writer {
        private final Blocks.Writer out;
        private final byte[] block = new byte[PER_BLOCK * (2 + MOST_BYTES)];
        private final byte[] last = new byte[MOST_BYTES];
        private int lastLength;
        private int length;
        private long size;

        Writer(Space space, long expectedBytes) {
            this.out = space.writer(expectedBytes);
        }

        void add(byte[] data, int start, int end) {
            int shared = 0;
            for (int most = Math.min(lastLength, end - start);
                    shared < most && last[shared] == data[start + shared]; ) {
                shared++;
            }
            lastLength = end - start;
            block[length++] = (byte) shared;
            block[length++] = (byte) (lastLength - shared);
            for (int i = shared; i < lastLength; i++) {
                last[i] = data[start + i];
                block[length++] = last[i];
            }
            if (++size % PER_BLOCK == 0) {
                endBlock();
            }
        }

        Entries finish() {
            if (length > 0) {
                endBlock();
            }
            return new Entries(out.finish(), size);
        }

        private void endBlock() {
            out.add(block, 0, length);
            length = 0;
            lastLength = 0;
        }
    }

    /** Stands on one entry at a time. Moving on to the next is cheapest. */
    static final class Cursor {
        private final Entries entries;
        private final Blocks.Window window = new Blocks.Window();
        private final byte[] entry = new byte[MOST_BYTES];
        private int length;
        private long number = -1;

        /** Where the next entry is in the window. */
        private int next;

        Cursor(Entries entries) {
            this.entries = entries;
        }

        /** The number of the first entry that is not before the bound. None before {@code least} is. */
        long search(byte[] bound, long least) {
            // The end of a stretch is mostly near its start.
            for (long near = least; least > 0 && near < Math.min(entries.size, least + PER_BLOCK); near++) {
                if (moveTo(near).compareTo(bound) >= 0) {
                    return near;
                }
            }
            return search(bound, least, entries.blocks.count());
        }

        /** The same among hashes. Each block that is tried is a miss of the cache, and a few guesses replace most of the halving. */
        long searchHashed(byte[] bound) {
            int low = 0;
            int high = entries.blocks.count();
            long lowHash = 0;
            long highHash = 1L << Integer.SIZE;
            long wanted = wordAt(Arrays.copyOf(bound, Integer.BYTES), 0);
            for (int guess = 0; guess < MOST_GUESSES && high - low > 1; guess++) {
                int middle = Math.clamp(
                        low + (wanted - lowHash) * (high - low) / (highHash - lowHash + 1), low + 1, high - 1);
                if (moveTo((long) middle * PER_BLOCK).compareTo(bound) < 0) {
                    low = middle;
                    lowHash = wordAt(entry, 0);
                } else {
                    high = middle;
                    highHash = wordAt(entry, 0);
                }
            }
            return search(bound, (long) low * PER_BLOCK, high);
        }

        private long search(byte[] bound, long least, int endBlock) {
            int low = (int) (least / PER_BLOCK);
            for (int high = endBlock; high - low > 1; ) {
                int middle = (low + high) >>> 1;
                if (moveTo((long) middle * PER_BLOCK).compareTo(bound) < 0) {
                    low = middle;
                } else {
                    high = middle;
                }
            }
            long found = Math.max(least, (long) low * PER_BLOCK);
            while (found < entries.size && moveTo(found).compareTo(bound) < 0) {
                found++;
            }
            return found;
        }

        boolean next() {
            if (number + 1 == entries.size) {
                return false;
            }
            var _ = moveTo(number + 1);
            return true;
        }

        Cursor moveTo(long wanted) {
            if (number < 0 || wanted < number || wanted / PER_BLOCK != number / PER_BLOCK) {
                entries.blocks.load((int) (wanted / PER_BLOCK), window);
                number = wanted - wanted % PER_BLOCK - 1;
                next = window.start;
            }
            for (byte[] data = window.data; number < wanted; number++) {
                int shared = data[next];
                int own = data[next + 1];
                System.arraycopy(data, next + 2, entry, shared, own);
                length = shared + own;
                next += 2 + own;
            }
            return this;
        }

        long place() {
            return wordAt(entry, length - PLACE_BYTES);
        }

        private static long wordAt(byte[] bytes, int start) {
            long word = 0;
            for (int i = start; i < start + Integer.BYTES; i++) {
                word = word << Byte.SIZE | (bytes[i] & 0xFF);
            }
            return word;
        }

        byte[] copy() {
            return Arrays.copyOf(entry, length);
        }

        void addTo(Writer writer) {
            writer.add(entry, 0, length);
        }

        boolean is(ByteArrayList other) {
            return Arrays.equals(entry, 0, length, other.elements(), 0, other.size());
        }

        int compareTo(Cursor other) {
            return Arrays.compareUnsigned(entry, 0, length, other.entry, 0, other.length);
        }

        private int compareTo(byte[] bound) {
            return Arrays.compareUnsigned(entry, 0, length, bound, 0, bound.length);
        }
    }
}
