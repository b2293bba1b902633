package io.freshet.gateway.subscribe;

import io.freshet.core.Check;
import io.freshet.gateway.limit.SharedClaim;
import org.jspecify.annotations.Nullable;

/** The bytes of part of an update. Their memory is claimed once, for as long as any subscriber is in the middle of them. */
final class Piece {
    private final byte[] bytes;
    private @Nullable SharedClaim memory;

    Piece(byte[] bytes) {
        this.bytes = bytes;
    }

    byte[] bytes() {
        return bytes;
    }

    synchronized void retain() {
        if (memory == null) {
            memory = new SharedClaim(bytes.length);
        }
        memory.retain();
    }

    synchronized void release() {
        Check.notNull(memory, "the claim").release();
    }
}
