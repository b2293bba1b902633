package io.freshet.gateway.subscribe;

import io.freshet.mirror.Update;
import java.lang.ref.SoftReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An update in one format, for all who want it so. Subscribers can ask for any number of formats, so a big update's pieces
 * are let go when memory runs short, and made again. Any thread may use it.
 */
final class EncodedUpdate {
    private final AtomicReferenceArray<Supplier<@Nullable Piece>> pieces;
    private final boolean isBig;

    EncodedUpdate(Update update) {
        this.pieces = new AtomicReferenceArray<>(UpdateFormat.pieces(update));
        this.isBig = update.heapBytes() > Feed.BIG_UPDATE_BYTES;
    }

    Piece get(int index, Supplier<byte[]> encoder) {
        Supplier<@Nullable Piece> kept = pieces.get(index);
        Piece known = kept == null ? null : kept.get();
        if (known != null) {
            return known;
        }
        Piece made = new Piece(encoder.get());
        pieces.set(index, isBig ? new SoftReference<>(made)::get : () -> made);
        return made;
    }
}
