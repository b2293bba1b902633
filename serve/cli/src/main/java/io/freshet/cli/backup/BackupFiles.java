package io.freshet.cli.backup;

import io.freshet.cli.backup.BackupFolder.Manifest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.SequencedMap;

/** The files of one backup, wherever they are kept. Several threads may each read or write one. */
public abstract sealed class BackupFiles permits BackupFolder, BucketBackup {
    static final String CONFIG = "cluster-at-backup.json";
    static final String MANIFEST = "manifest.gz";

    /** Throws unless the files read as they were written. */
    interface ReadBack {
        void check(Checksums checksums) throws IOException;
    }

    static String rowsOf(String source) {
        return source + ".rows.gz";
    }

    abstract OutputStream create(String name) throws IOException;

    abstract InputStream open(String name) throws IOException;

    abstract boolean has(String name) throws IOException;

    /** Makes all that was written durable, and gives each file's hash. */
    abstract SequencedMap<String, String> settle() throws IOException;

    /** Adds the list of checksums, whole or not at all. */
    abstract void publish(byte[] checksums) throws IOException;

    /** Where the backup is, as a user would name it. */
    @Override
    public abstract String toString();

    final String describe(String name) {
        return this + "/" + name;
    }

    /** Adds the manifest and then, if all reads back, the checksums, without which nothing is restored. */
    final void finish(Manifest manifest, ReadBack readBack) throws IOException {
        try (RecordFile<Manifest> file = new RecordFile<>(create(MANIFEST), Manifest.class)) {
            file.append(manifest);
        }
        SequencedMap<String, String> hashes = settle();
        // A list that ends with this has not been cut short.
        hashes.putLast(MANIFEST, hashes.get(MANIFEST));
        Checksums checksums = new Checksums(this, hashes);
        readBack.check(checksums);
        publish(checksums.text());
    }
}
