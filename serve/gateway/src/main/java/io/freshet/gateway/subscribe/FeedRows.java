package io.freshet.gateway.subscribe;

import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Computation;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.net.Output;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.wire.RowEncoder;
import io.freshet.mirror.Update;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A feed as SQL shows it, in {@link Lines}. */
public final class FeedRows implements RowSource {
    private final Feed feed;
    private final Computation<RowBatch> next = new Computation<>();
    private @Nullable Update update;
    private int piece;

    public FeedRows(Feed feed) {
        this.feed = feed;
    }

    /**
     * The same lines, for a {@link FeedWriter}.
     *
     * @param key equal for two encoders only if they write the same bytes
     */
    public static UpdateFormat format(Feed feed, RowEncoder encoder, Object key) {
        byte[] preamble = encoder.takePreamble();
        SharedEncoder shared = SharedEncoder.of(feed.keyOf(key), encoder);
        return new UpdateFormat() {
            @Override
            public int open(byte[] first, Output output) {
                ByteBuffer message = ByteBuffer.wrap(first);
                output.buffer()
                        .writeByte(message.get())
                        .writeInt(message.getInt() + preamble.length)
                        .writeBytes(preamble);
                return message.position();
            }

            @Override
            public Object key() {
                return shared;
            }

            @Override
            public byte[] encode(Update update, int piece) {
                return Lines.encode(feed, update, piece, shared.encoder);
            }
        };
    }

    @Override
    public @Nullable RowBatch poll() {
        if (update == null || piece == UpdateFormat.pieces(update)) {
            update = feed.poll();
            piece = 0;
        }
        Update current = update;
        int index = piece;
        RowBatch rows = current == null
                ? null
                : next.poll(() -> feed.discretion().get(() -> Lines.asRows(feed, current, index)));
        piece += rows == null ? 0 : 1;
        return rows;
    }

    @Override
    public boolean ended() {
        return false;
    }

    @Override
    public boolean endless() {
        return true;
    }

    @Override
    public CompletableFuture<Done> await(Job job) {
        return next.isPending() ? next.await(job) : feed.await(job);
    }

    @Override
    public void close() {
        feed.close();
    }
}
