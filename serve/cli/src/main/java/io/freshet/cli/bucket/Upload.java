package io.freshet.cli.bucket;

import static io.freshet.cli.bucket.Transfers.PART_BYTES;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Writes an object of unknown size, a few parts at a time. After a failure it makes none. */
final class Upload extends OutputStream {
    private static final int MOST_PARTS = 10_000;

    /** The collector never copies an array of over half its region, which the launcher makes 2 MiB. */
    private static final int BLOCK_BYTES = 2_000_000;

    private final Bucket bucket;
    private final String key;
    private final List<ByteBuffer> filling = new ArrayList<>();
    private final Transfers<CompletedPart> sending = new Transfers<>();
    private final List<CompletedPart> sent = new ArrayList<>();
    private @Nullable String id;
    private @Nullable IOException failure;
    private int fillingBytes;
    private int parts;
    private boolean isClosed;

    Upload(Bucket bucket, String key) {
        this.bucket = bucket;
        this.key = key;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        requireSound();
        for (int done = 0; done < length; ) {
            if (fillingBytes == PART_BYTES) {
                sendPart();
            }
            if (filling.isEmpty() || !filling.getLast().hasRemaining()) {
                filling.add(ByteBuffer.allocate(Math.min(BLOCK_BYTES, PART_BYTES - fillingBytes)));
            }
            int taken = Math.min(length - done, filling.getLast().remaining());
            filling.getLast().put(bytes, offset + done, taken);
            fillingBytes += taken;
            done += taken;
        }
    }

    @Override
    public void close() throws IOException {
        if (isClosed) {
            return;
        }
        isClosed = true;
        requireSound();
        if (id == null) {
            bucket.call(key, s3 -> s3.putObject(put -> put.bucket(bucket.name()).key(key), takeBody()));
            return;
        }
        sendPart();
        while (!sending.isEmpty()) {
            sent.add(sending.awaitFirst());
        }
        bucket.call(
                key,
                s3 -> s3.completeMultipartUpload(end ->
                        end.bucket(bucket.name()).key(key).uploadId(id).multipartUpload(all -> all.parts(sent))));
    }

    private void requireSound() throws IOException {
        if (failure != null) {
            throw new IOException(failure.getMessage(), failure);
        }
    }

    private void sendPart() throws IOException {
        try {
            if (parts == MOST_PARTS) {
                throw new IOException(
                        bucket.urlOf(key) + " would have over " + (((long) MOST_PARTS * PART_BYTES) >> 30) + " GiB");
            }
            if (id == null) {
                id = bucket.call(
                                key,
                                s3 -> s3.createMultipartUpload(
                                        begin -> begin.bucket(bucket.name()).key(key)))
                        .uploadId();
            }
            if (sending.isFull()) {
                sent.add(sending.awaitFirst());
            }
        } catch (IOException e) {
            failure = e;
            sending.cancel();
            throw e;
        }
        int number = ++parts;
        RequestBody body = takeBody();
        sending.start(() -> CompletedPart.builder()
                .partNumber(number)
                .eTag(bucket.call(
                                key,
                                s3 -> s3.uploadPart(
                                        part -> part.bucket(bucket.name())
                                                .key(key)
                                                .uploadId(id)
                                                .partNumber(number),
                                        body))
                        .eTag())
                .build());
    }

    private RequestBody takeBody() {
        List<ByteBuffer> blocks = List.copyOf(filling);
        int length = fillingBytes;
        filling.clear();
        fillingBytes = 0;
        return RequestBody.fromContentProvider(
                () -> new SequenceInputStream(Collections.enumeration(blocks.stream()
                        .map(block -> new ByteArrayInputStream(block.array(), block.arrayOffset(), block.position()))
                        .toList())),
                length,
                "application/octet-stream");
    }
}
