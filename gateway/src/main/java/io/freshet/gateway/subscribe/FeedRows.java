package io.freshet.gateway.subscribe;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.gateway.async.Computation;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.net.Output;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.wire.RowEncoder;
import io.freshet.mirror.Update;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A feed as SQL shows it: lines of frontier, diff and the view's columns, where a diff of 0 closes a frontier. */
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
     * @param key equal for two encoders of one view's lines exactly when they write the same bytes
     */
    public static UpdateFormat format(Feed feed, RowEncoder encoder, Object key) {
        int width = feed.view().columns().size();
        byte[] preamble = encoder.takePreamble();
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
                return key;
            }

            @Override
            public byte[] encode(Update update, int piece) {
                RowBatch lines = lines(feed, update, piece);
                ByteBuf out = Unpooled.buffer(2 * lines.byteSize() + 3 * width);
                RowReader line = new RowReader();
                for (RowBatch.Cursor entry = lines.cursor(); entry.next(); ) {
                    encoder.encode(line.wrap(entry), out);
                }
                return ByteBufUtil.getBytes(out);
            }
        };
    }

    private static RowBatch lines(Feed feed, Update update, int piece) {
        int width = feed.view().columns().size();
        byte[] frontier = feed.frontierOf(update).toString().getBytes(UTF_8);
        RowBatch.Builder lines = RowBatch.builder();
        RowBuilder line = new RowBuilder();
        if (piece < update.changes().size()) {
            for (RowBatch.Cursor change = update.changes().get(piece).cursor(); change.next(); ) {
                line.clear().addBytes(frontier).addWord(change.diff());
                lines.add(1, line.addEncoded(change.data(), change.offset(), change.length()));
            }
        }
        if (piece == UpdateFormat.pieces(update) - 1) {
            line.clear().addBytes(frontier).addWord(0);
            for (int i = 0; i < width; i++) {
                line.addNull();
            }
            lines.add(1, line);
        }
        return lines.build();
    }

    @Override
    public @Nullable RowBatch poll() {
        if (update == null || piece == UpdateFormat.pieces(update)) {
            update = feed.poll();
            piece = 0;
        }
        Update current = update;
        int index = piece;
        RowBatch rows = current == null ? null : next.poll(() -> lines(feed, current, index));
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
