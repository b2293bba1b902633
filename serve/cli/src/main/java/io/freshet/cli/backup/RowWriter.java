package io.freshet.cli.backup;

import java.io.Closeable;
import java.io.IOException;

/** Takes one source's rows into a backup, from any number of threads. */
interface RowWriter extends Closeable {
    /** The first cluster version whose backups have {@link Piece}s. */
    int FIRST_WITH_PIECES = 7;

    /** Until a cluster's version is raised, the release before must be able to restore it. */
    static RowWriter of(BackupFiles files, String source, int clusterVersion) throws IOException {
        return clusterVersion >= FIRST_WITH_PIECES
                ? new PieceWriter(files, source)
                : new OneFile(new RecordFile<>(files.create(BackupFiles.rowsOf(source)), SavedRows.class));
    }

    /** Waits while earlier rows are still being stored. */
    void append(SavedRows rows) throws IOException;

    /** Stores what is left, and says how many rows have been read back already. */
    long finish() throws IOException;

    /** All the rows in the source's own file. */
    record OneFile(RecordFile<SavedRows> file) implements RowWriter {
        @Override
        public synchronized void append(SavedRows rows) throws IOException {
            file.append(rows);
        }

        @Override
        public long finish() {
            return 0;
        }

        @Override
        public synchronized void close() throws IOException {
            file.close();
        }
    }
}
