package io.freshet.gateway.subscribe;

import io.freshet.gateway.async.Computation;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.net.Output;
import io.freshet.mirror.Update;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Streams a feed to a socket. This is a gateway's busiest path, so an update that the socket takes at once makes no
 * future.
 */
public final class FeedWriter {
    private static final int TURN_BYTES = 128 << 10;
    private static final int LONG_BYTES = 2 * TURN_BYTES;

    private final Job job;
    private final Feed feed;
    private final UpdateFormat format;
    private final Output output;
    private final CompletableFuture<Done> ended;

    private final Computation<Piece> computed = new Computation<>();

    /** An update of which only some pieces have been written. */
    private @Nullable Update unfinished;

    private int nextPiece;

    /** A long piece, of which the bytes before {@link #written} have been. */
    private @Nullable Piece longPiece;

    private int written;
    private boolean opened;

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
                    return Futures.andFinally(writer.ended, writer::stop);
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
                unfinished = update;
                Piece piece = longPiece != null ? longPiece : encoded(update);
                if (piece == null) {
                    output.flush();
                    resumeAfter(computed.await(job));
                    return;
                }
                if (writeSome(piece)) {
                    nextPiece = format.endsWith(update, nextPiece) ? 0 : nextPiece + 1;
                    unfinished = nextPiece == 0 ? null : update;
                }
                if (output.size() >= TURN_BYTES || update.isStreamed() || !output.hasRoom()) {
                    output.flush();
                    resumeAfter(output.room(job).thenCompose(_ -> feed.nextTurn(job)));
                    return;
                }
            }
        } catch (RuntimeException e) {
            ended.completeExceptionally(e);
        }
    }

    private void resumeAfter(CompletableFuture<Done> wait) {
        Futures.onDone(wait, () -> {
            if (wait.isCompletedExceptionally()) {
                ended.completeExceptionally(wait.exceptionNow());
            }
            write();
        });
    }

    /** Says whether that was the piece's end. A long one goes in slices, so that no socket gets a copy of its own. */
    private boolean writeSome(Piece piece) {
        byte[] bytes = piece.bytes();
        if (bytes.length <= LONG_BYTES) {
            output.write(bytes, openWith(bytes));
            return true;
        }
        if (longPiece == null) {
            piece.retain();
            longPiece = piece;
            written = openWith(bytes);
        }
        int length = Math.min(TURN_BYTES, bytes.length - written);
        output.buffer().writeBytes(bytes, written, length);
        written += length;
        if (written == bytes.length) {
            piece.release();
            longPiece = null;
            written = 0;
        }
        return written == 0;
    }

    private int openWith(byte[] bytes) {
        if (opened || bytes.length == 0) {
            return 0;
        }
        opened = true;
        return format.open(bytes, output);
    }

    /** What follows the stream, such as its error, can't be read if it comes in the middle of a line. */
    private void stop() {
        if (nextPiece > 0 || longPiece != null) {
            format.onCutShort();
        }
        if (longPiece != null) {
            longPiece.release();
            output.finishMessage(longPiece.bytes(), written);
        }
    }

    /** Null if it must be computed on another thread first. */
    private @Nullable Piece encoded(Update update) {
        int index = nextPiece;
        if (format.isHeavy(update)) {
            return computed.poll(() -> new Piece(encode(update, index)));
        }
        return update.encoding(format.key(), EncodedUpdate::new).get(index, () -> encode(update, index));
    }

    private byte[] encode(Update update, int piece) {
        return feed.discretion().get(() -> format.encode(update, piece));
    }
}
