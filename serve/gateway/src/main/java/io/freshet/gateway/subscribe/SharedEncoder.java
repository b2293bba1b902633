package io.freshet.gateway.subscribe;

import io.freshet.gateway.wire.RowEncoder;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/** One encoder for all the subscribers who want the same format. It stays in the cache, and is known by its identity. */
final class SharedEncoder {
    private static final Map<Object, WeakReference<SharedEncoder>> IN_USE = new WeakHashMap<>();

    final RowEncoder encoder;
    private final Object key;

    private SharedEncoder(Object key, RowEncoder encoder) {
        this.key = key;
        this.encoder = encoder;
    }

    /** @param encoder used unless there is one for an equal key. It must have no state. */
    static synchronized SharedEncoder of(Object key, RowEncoder encoder) {
        WeakReference<SharedEncoder> known = IN_USE.remove(key);
        SharedEncoder shared = known == null ? null : known.get();
        if (shared == null) {
            shared = new SharedEncoder(key, encoder);
        }
        IN_USE.put(shared.key, new WeakReference<>(shared));
        return shared;
    }
}
