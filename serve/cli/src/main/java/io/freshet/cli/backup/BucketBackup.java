package io.freshet.cli.backup;

import io.freshet.cli.bucket.Bucket;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A backup in object storage: each file is an encrypted object, under a prefix that no other backup has. */
public final class BucketBackup extends BackupFiles {
    private static final String SUFFIX = ".enc";

    /** The object that makes it whole. */
    static final String LAST_OBJECT = Checksums.FILE_NAME + SUFFIX;

    private final Bucket bucket;
    private final String prefix;
    private final BackupKey key;
    private final Meter meter;
    private final Map<String, MessageDigest> written = new ConcurrentSkipListMap<>();

    /** The size of each object that has been written, until a listing has borne them out. */
    private final Map<String, AtomicLong> unlisted = new ConcurrentHashMap<>();

    /** The objects that were read back meanwhile, and so are in no later pass. */
    private final Set<String> readEarly = ConcurrentHashMap.newKeySet();

    private @Nullable Map<String, Long> sizes;
    private volatile long total;

    BucketBackup(Bucket bucket, String prefix, BackupKey key, Meter meter) {
        this.bucket = bucket;
        this.prefix = prefix;
        this.key = key;
        this.meter = meter;
    }

    @Override
    OutputStream create(String name) throws IOException {
        MessageDigest digest = Checksums.newDigest();
        written.put(name, digest);
        AtomicLong size = new AtomicLong();
        unlisted.put(keyOf(name), size);
        return new DigestOutputStream(key.encrypt(name, meter.counting(bucket.create(keyOf(name)), size)), digest);
    }

    @Override
    InputStream open(String name) throws IOException {
        return new FilterInputStream(key.decrypt(name, openObject(name))) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                try {
                    return super.read(into, offset, length);
                } catch (IOException e) {
                    throw Bucket.isFailureOfRequest(e)
                            ? e
                            : new IOException(
                                    describe(name) + SUFFIX + " is damaged, or was encrypted with another key", e);
                }
            }
        };
    }

    private InputStream openObject(String name) throws IOException {
        AtomicLong justWritten = unlisted.get(keyOf(name));
        if (justWritten != null) {
            readEarly.add(keyOf(name));
            return bucket.open(keyOf(name), justWritten.get());
        }
        Long size = sizes().get(keyOf(name));
        if (size == null) {
            throw new IOException(this + " lacks " + name + SUFFIX);
        }
        return meter.counting(bucket.open(keyOf(name), size), name, total);
    }

    @Override
    boolean has(String name) throws IOException {
        return sizes().containsKey(keyOf(name));
    }

    @Override
    SequencedMap<String, String> settle() throws IOException {
        forgetSizes();
        for (Map.Entry<String, AtomicLong> object : unlisted.entrySet()) {
            if (!Long.valueOf(object.getValue().get()).equals(sizes().get(object.getKey()))) {
                throw new IOException(bucket.urlOf(object.getKey()) + " is not listed as it was written");
            }
        }
        unlisted.clear();
        SequencedMap<String, String> hashes = new LinkedHashMap<>();
        written.forEach((name, digest) -> hashes.put(name, Checksums.hex(digest)));
        return hashes;
    }

    @Override
    void publish(byte[] checksums) throws IOException {
        meter.end();
        try (OutputStream out = key.encrypt(Checksums.FILE_NAME, bucket.create(prefix + LAST_OBJECT))) {
            out.write(checksums);
        }
        forgetSizes();
        WholeBackup.open(this);
        meter.end();
    }

    /** It stops being whole first, so an interruption leaves nothing that could be taken for a backup. */
    void delete() throws IOException {
        meter.end();
        bucket.delete(prefix + LAST_OBJECT);
        try (SideBySide deleting = SideBySide.forPieces()) {
            for (String object : bucket.list(prefix).keySet()) {
                if (object.endsWith(SUFFIX)) {
                    deleting.start(() -> bucket.delete(object));
                }
            }
            deleting.await();
        }
        bucket.abortUploads(prefix);
    }

    @Override
    public String toString() {
        return bucket.urlOf(prefix).replaceFirst("/$", "");
    }

    String prefix() {
        return prefix;
    }

    private String keyOf(String name) {
        return prefix + name + SUFFIX;
    }

    private synchronized void forgetSizes() {
        sizes = null;
    }

    private synchronized Map<String, Long> sizes() throws IOException {
        if (sizes == null) {
            sizes = bucket.list(prefix);
            total = sizes.entrySet().stream()
                    .filter(object -> !readEarly.contains(object.getKey()))
                    .mapToLong(Map.Entry::getValue)
                    .sum();
        }
        return sizes;
    }
}
