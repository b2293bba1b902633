package io.freshet.dataflow.state;

import io.freshet.core.Hashing;
import io.freshet.core.storage.ScratchFile;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * Counted strings in order, which never change. The file has blocks of {@link SortedFileWriter entries}, and then the words of
 * its index and its filter, which are also kept in memory. Each piece ends with a checksum that covers its position too.
 */
final class SortedFile {
    static final int CHECKSUM_BYTES = Integer.BYTES;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int WORDS_PER_PIECE = 1 << 14;

    /**
     * @param bytes the length of the blocks
     * @param retractions the entries whose counts are negative
     * @param prefixes how many different first four bytes the entries have
     */
    record Size(long bytes, long entries, long retractions, long prefixes) {}

    private final ScratchFile file;
    private final Size size;
    private final BlockIndex index;
    private final HashFilter filter;

    private SortedFile(ScratchFile file, Size size, BlockIndex index, HashFilter filter) {
        this.file = file;
        this.size = size;
        this.index = index;
        this.filter = filter;
    }

    /** Completes a file whose blocks have been written. */
    static SortedFile finish(ScratchFile file, Size size, BlockIndex index, HashFilter filter) {
        writeWords(file, filter.words(), writeWords(file, index.words(), size.bytes));
        return new SortedFile(file, size, index, filter);
    }

    static SortedFile load(Tape tape, BagKind kind, OwnedFiles owned) {
        Size size = new Size(tape.word(0), tape.word(0), tape.word(0), tape.word(0));
        long[] index = new long[tape.number(0)];
        long[] filter = new long[tape.number(0)];
        ScratchFile file = owned.adopt(tape.nextFile());
        readWords(file, filter, readWords(file, index, size.bytes));
        return new SortedFile(file, size, new BlockIndex(index, kind), new HashFilter(filter));
    }

    void save(Tape tape) {
        tape.word(size.bytes);
        tape.word(size.entries);
        tape.word(size.retractions);
        tape.word(size.prefixes);
        tape.number(index.words().length);
        tape.number(filter.words().length);
        tape.keep(file);
    }

    /** Writes a piece's checksum after it. */
    static void seal(byte[] bytes, int start, int end, long position) {
        INTS.set(bytes, end, checksum(bytes, start, end, position));
    }

    Size size() {
        return size;
    }

    BlockIndex index() {
        return index;
    }

    HashFilter filter() {
        return filter;
    }

    long heapBytes() {
        return index.bytes() + filter.bytes();
    }

    /** The length of the blocks from one up to another. */
    long lengthOf(int from, int to) {
        return index.position(to) - index.position(from);
    }

    /** Reads and verifies the blocks from one up to another. Any thread may. */
    void read(int from, int to, byte[] into) {
        file.read(index.position(from), into, (int) lengthOf(from, to));
        for (int block = from; block < to; block++) {
            verify(into, (int) lengthOf(from, block), (int) lengthOf(from, block + 1), index.position(block));
        }
    }

    ScratchFile file() {
        return file;
    }

    private static long writeWords(ScratchFile file, long[] words, long start) {
        long position = start;
        for (int done = 0; done < words.length; done += WORDS_PER_PIECE) {
            int count = Math.min(WORDS_PER_PIECE, words.length - done);
            byte[] piece = new byte[count * Long.BYTES + CHECKSUM_BYTES];
            ByteBuffer.wrap(piece).asLongBuffer().put(words, done, count);
            seal(piece, 0, count * Long.BYTES, position);
            file.append(piece, piece.length);
            position += piece.length;
        }
        return position;
    }

    private static long readWords(ScratchFile file, long[] words, long start) {
        long position = start;
        for (int done = 0; done < words.length; done += WORDS_PER_PIECE) {
            int count = Math.min(WORDS_PER_PIECE, words.length - done);
            byte[] piece = new byte[count * Long.BYTES + CHECKSUM_BYTES];
            file.read(position, piece, piece.length);
            verify(piece, 0, piece.length, position);
            ByteBuffer.wrap(piece).asLongBuffer().get(words, done, count);
            position += piece.length;
        }
        return position;
    }

    private static void verify(byte[] bytes, int start, int end, long position) {
        if ((int) INTS.get(bytes, end - CHECKSUM_BYTES) != checksum(bytes, start, end - CHECKSUM_BYTES, position)) {
            throw new DamagedState();
        }
    }

    private static int checksum(byte[] bytes, int start, int end, long position) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, end - start);
        return (int) (crc.getValue() ^ Hashing.hash(position));
    }
}
