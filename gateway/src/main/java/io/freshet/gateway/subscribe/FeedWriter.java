package io.freshet.gateway.subscribe;

import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.net.Output;
import io.freshet.mirror.Update;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Streams a feed to a socket. This is a gateway's busiest path, so an update that the socket takes at once makes no
 * future, and changes no field that would give the collector an old object to scan.
 */
public final class FeedWriter {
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
                    output.flush();
                    feed.setReader(writer::write);
                    writer.write();
                    return writer.ended;
                }),
                feed::close);
    }

    /** Writes until the feed has nothing more, and so will call again, or until it has to pause. */
    private void write() {
        try {
            while (!ended.isDone()) {
                Update update = unfinished != null ? unfinished : feed.poll();
                if (update == null) {
                    return;
                }
                output.send(encoded(update));
                if (nextPiece + 1 < UpdateFormat.pieces(update)) {
                    unfinished = update;
                    nextPiece++;
                } else if (unfinished != null) {
                    unfinished = null;
                    nextPiece = 0;
                }
                if (unfinished != null || !output.hasRoom()) {
                    Futures.onDone(output.room(job).thenCompose(_ -> job.sleep(Duration.ZERO)), this::write);
                    return;
                }
            }
        } catch (RuntimeException e) {
            ended.completeExceptionally(e);
        }
    }

    private byte[] encoded(Update update) {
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
