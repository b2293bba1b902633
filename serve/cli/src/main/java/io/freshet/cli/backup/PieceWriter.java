package io.freshet.cli.backup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** Writes a source's rows as {@link Piece}s, and reads each back while the next are being filled. */
final class PieceWriter implements Closeable {
    /** Only a chunk that is longer by itself makes a longer piece. */
    private static final int PIECE_BYTES = 8 << 20;

    private final BackupFiles files;
    private final String source;
    private final RecordFile<String> list;
    private final SideBySide storing = SideBySide.forPieces();
    private final SortedMap<Integer, String> hashes = new ConcurrentSkipListMap<>();
    private final AtomicLong rowsReadBack = new AtomicLong();

    /** What waits to be stored is in long arrays, which the collector never copies. */
    private ByteBuffer filling = ByteBuffer.allocate(0);

    private int pieces;
    private boolean isClosed;

    PieceWriter(BackupFiles files, String source) throws IOException {
        this.files = files;
        this.source = source;
        this.list = new RecordFile<>(files.create(BackupFiles.rowsOf(source)), String.class, Piece.LIST_VERSION);
    }

    /** Any thread may call it. It waits while earlier rows are still being stored. */
    void append(SavedRows rows) throws IOException {
        add(Piece.pack(rows));
    }

    /** Says how many rows have been read back. There is always a first piece, by which a reader knows that the source's file is a list. */
    synchronized long finish() throws IOException {
        store();
        storing.await();
        for (String hash : hashes.values()) {
            list.append(hash);
        }
        return rowsReadBack.get();
    }

    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        storing.close();
        list.close();
    }

    private synchronized void add(ByteBuffer chunk) throws IOException {
        if (isClosed) {
            throw new IOException("it has been given up");
        }
        if (chunk.remaining() > filling.remaining()) {
            if (filling.position() > 0) {
                store();
            }
            filling = ByteBuffer.allocate(Math.max(PIECE_BYTES, chunk.remaining()));
        }
        filling.put(chunk);
    }

    private void store() throws IOException {
        int number = ++pieces;
        ByteBuffer chunks = filling;
        filling = ByteBuffer.allocate(0);
        storing.start(() -> {
            Piece piece = Piece.write(files, Piece.nameOf(source, number), chunks);
            piece.read(files, chunk -> rowsReadBack.addAndGet(chunk.rows().size()));
            hashes.put(number, piece.hash());
        });
    }
}
