package io.freshet.gateway.session;

import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The keys by which clients cancel their sessions' statements. A request may arrive on any loop. */
public final class CancelKeys {
    private final SecureRandom random = new SecureRandom();
    private final AtomicInteger lastId = new AtomicInteger();
    private final Map<Key, Consumer<Runnable>> sessions = new ConcurrentHashMap<>();

    record Key(int processId, int secret) {}

    Key newKey() {
        return new Key(lastId.updateAndGet(id -> id == Integer.MAX_VALUE ? 1 : id + 1), random.nextInt());
    }

    /** @param cancel called on any thread, with what to run once the session has heard */
    void add(Key key, Consumer<Runnable> cancel) {
        sessions.put(key, cancel);
    }

    void remove(Key key) {
        sessions.remove(key);
    }

    void cancel(Key key, Runnable then) {
        sessions.getOrDefault(key, Runnable::run).accept(then);
    }
}
