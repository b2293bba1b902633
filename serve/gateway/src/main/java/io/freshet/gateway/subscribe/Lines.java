package io.freshet.gateway.subscribe;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Frontier;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.gateway.wire.RowEncoder;
import io.freshet.mirror.Update;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;

/** The lines of a piece of an update: frontier, diff and the view's columns, where a diff of 0 closes a frontier. */
final class Lines {
    private static final int MOST_KEPT_BYTES = 64 << 10;

    /** Most updates have a row or two, so new buffers and a frontier's text would cost more than their rows. */
    private static final ThreadLocal<Lines> OF_THREAD = ThreadLocal.withInitial(Lines::new);

    private final RowBuilder line = new RowBuilder();
    private final RowReader reader = new RowReader();
    private final ByteBuf out = Unpooled.buffer();
    private Frontier frontier = Frontier.EMPTY;
    private byte[] frontierText = {};

    private Lines() {}

    static RowBatch asRows(Feed feed, Update update, int piece) {
        RowBatch.Builder rows = RowBatch.builder();
        new Lines().forEach(feed, update, piece, line -> rows.add(1, line));
        return rows.build();
    }

    static byte[] encode(Feed feed, Update update, int piece, RowEncoder encoder) {
        Lines own = OF_THREAD.get();
        try {
            own.forEach(
                    feed,
                    update,
                    piece,
                    line -> encoder.encode(own.reader.wrap(line.data(), 0, line.length()), own.out));
            return ByteBufUtil.getBytes(own.out);
        } finally {
            if (own.out.clear().capacity() > MOST_KEPT_BYTES || own.line.data().length > MOST_KEPT_BYTES) {
                OF_THREAD.remove();
            }
        }
    }

    private void forEach(Feed feed, Update update, int piece, Consumer<RowBuilder> visitor) {
        Frontier reached = feed.frontierOf(update);
        if (!reached.equals(frontier)) {
            frontier = reached;
            frontierText = reached.toString().getBytes(UTF_8);
        }
        if (piece < update.changes().size()) {
            for (RowBatch.Cursor change = update.changes().get(piece).cursor(); change.next(); ) {
                (feed.hasFrontierOnRows()
                                ? line.clear().addBytes(frontierText)
                                : line.clear().addNull())
                        .addWord(change.diff());
                visitor.accept(line.addEncoded(change.data(), change.offset(), change.length()));
            }
        }
        if (piece == UpdateFormat.pieces(update) - 1) {
            line.clear().addBytes(frontierText).addWord(0);
            for (int i = feed.columns().size(); i > 0; i--) {
                line.addNull();
            }
            visitor.accept(line);
        }
    }
}
