package io.freshet.gateway.subscribe;

import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.net.Output;
import io.freshet.mirror.Update;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Streams a feed to a socket. */
public final class FeedWriter {
    private final Job job;
    private final Feed feed;
    private final UpdateFormat format;
    private final Output output;
    private @Nullable Update update;
    private int piece;

    private FeedWriter(Job job, Feed feed, UpdateFormat format, Output output) {
        this.job = job;
        this.feed = feed;
        this.format = format;
        this.output = output;
    }

    /** Runs until the feed fails or the job is cancelled, and then closes the feed. */
    public static CompletableFuture<Done> stream(Job job, Feed feed, UpdateFormat format, Output output) {
        return Futures.andFinally(Futures.repeat(new FeedWriter(job, feed, format, output)::round), feed::close);
    }

    private CompletableFuture<Boolean> round() {
        Update current = update != null ? update : feed.poll();
        if (current == null) {
            output.flush();
            return Futures.againAfter(feed.await(job));
        }
        output.write(encoded(current));
        if (++piece < UpdateFormat.pieces(current)) {
            update = current;
            return Futures.againAfter(output.room(job).thenCompose(_ -> job.share()));
        }
        update = null;
        piece = 0;
        return Futures.againAfter(output.room(job));
    }

    private byte[] encoded(Update current) {
        AtomicReferenceArray<byte[]> pieces =
                current.encoding(format.key(), shared -> new AtomicReferenceArray<>(UpdateFormat.pieces(shared)));
        byte[] bytes = pieces.get(piece);
        if (bytes == null) {
            bytes = format.encode(current, piece);
            pieces.set(piece, bytes);
        }
        return bytes;
    }
}
