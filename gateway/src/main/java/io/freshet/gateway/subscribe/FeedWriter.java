package io.freshet.gateway.subscribe;

import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.net.Output;
import io.freshet.mirror.Update;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Streams a feed to a socket. This is a gateway's busiest path, so an update that the socket takes at once makes no
 * future.
 */
public final class FeedWriter {
    private static final int TURN_BYTES = 128 << 10;

    private final Job job;
    private final Feed feed;
    private final UpdateFormat format;
    private final Output output;
    private final CompletableFuture<Done> ended;

    /** An update of which only some pieces have been written. */
    private @Nullable Update unfinished;

    private int nextPiece;

    private FeedWriter(Job job, Feed feed, UpdateFormat format, Output output) {
        this.job = job;
        this.feed = feed;
        this.format = format;
        this.output = output;
        this.ended = job.newWait();
    }

    /** Runs until the feed fails or the job is cancelled, and then closes the feed. */
    public static CompletableFuture<Done> stream(Job job, Feed feed, UpdateFormat format, Output output) {
        return Futures.andFinally(
                Futures.attempt(() -> {
                    FeedWriter writer = new FeedWriter(job, feed, format, output);
                    feed.setReader(writer::write);
                    writer.write();
                    return Futures.andFinally(writer.ended, () -> {
                        if (writer.nextPiece > 0) {
                            format.onCutShort();
                        }
                    });
                }),
                feed::close);
    }

    /**
     * Writes until the feed has nothing more, and so will call again, or until it has had its turn. All that has come
     * meanwhile goes out in one write, so a gateway that falls behind makes fewer system calls and catches up.
     */
    private void write() {
        try {
            while (!ended.isDone()) {
                Update update = unfinished != null ? unfinished : feed.poll();
                if (update == null) {
                    output.flush();
                    return;
                }
                output.write(encoded(update));
                nextPiece = (nextPiece + 1) % UpdateFormat.pieces(update);
                unfinished = nextPiece == 0 ? null : update;
                if (output.size() >= TURN_BYTES || update.isStreamed() || !output.hasRoom()) {
                    output.flush();
                    Futures.onDone(output.room(job).thenCompose(_ -> feed.nextTurn(job)), this::write);
                    return;
                }
            }
        } catch (RuntimeException e) {
            ended.completeExceptionally(e);
        }
    }

    private byte[] encoded(Update update) {
        if (update.isStreamed()) {
            return format.encode(update, nextPiece);
        }
        AtomicReferenceArray<byte[]> pieces =
                update.encoding(format.key(), shared -> new AtomicReferenceArray<>(UpdateFormat.pieces(shared)));
        byte[] bytes = pieces.get(nextPiece);
        if (bytes == null) {
            bytes = format.encode(update, nextPiece);
            pieces.set(nextPiece, bytes);
        }
        return bytes;
    }
}
