package io.freshet.cli.bucket;

import static io.freshet.cli.bucket.Transfers.PART_BYTES;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import software.amazon.awssdk.core.exception.RetryableException;

/** Reads an object a few ranges ahead. Each is a request of its own, so a slow reader or a broken connection costs only that one. */
final class Download extends InputStream {
    private final Bucket bucket;
    private final String key;
    private final long size;
    private final Transfers<InputStream> fetching = new Transfers<>();
    private InputStream current = nullInputStream();
    private long asked;

    Download(Bucket bucket, String key, long size) {
        this.bucket = bucket;
        this.key = key;
        this.size = size;
    }

    @Override
    public int read() throws IOException {
        return current().read();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        return length == 0 ? 0 : current().read(into, offset, length);
    }

    @Override
    public void close() {
        fetching.cancel();
    }

    private InputStream current() throws IOException {
        while (current.available() == 0 && (asked < size || !fetching.isEmpty())) {
            while (asked < size && !fetching.isFull()) {
                long from = asked;
                asked += PART_BYTES;
                fetching.start(() -> fetch(from, (int) Math.min(PART_BYTES, size - from)));
            }
            try {
                current = fetching.awaitFirst();
            } catch (IOException e) {
                // A later read must not pass over the gap.
                current = nullInputStream();
                current.close();
                throw e;
            }
        }
        return current;
    }

    private InputStream fetch(long from, int length) throws IOException {
        String range = "bytes=" + from + "-" + (from + length - 1);
        byte[] bytes = new byte[length];
        return bucket.call(
                key,
                s3 -> s3.getObject(get -> get.bucket(bucket.name()).key(key).range(range), (_, body) -> {
                    try {
                        return new ByteArrayInputStream(bytes, 0, body.readNBytes(bytes, 0, length));
                    } catch (IOException e) {
                        throw RetryableException.create("the answer broke off", e);
                    }
                }));
    }
}
