package io.freshet.runtime.config;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One process's {@link ClusterConfig}, whose membership only moves forward. Any thread may use it. */
public final class CurrentConfig {
    private final Set<Runnable> listeners = new LinkedHashSet<>();
    private volatile ClusterConfig config;

    public CurrentConfig(ClusterConfig file) {
        this.config = file;
    }

    public ClusterConfig get() {
        return config;
    }

    /** Takes the membership if it is later than the one in hand, and tells the listeners. */
    public synchronized void adopt(Membership membership) {
        if (membership.epoch() > config.epoch()) {
            config = config.with(membership);
            List.copyOf(listeners).forEach(Runnable::run);
        }
    }

    /** Runs the listener at once after each change, so it must only hand the news on. The result ends that. */
    public synchronized Runnable listen(Runnable listener) {
        listeners.add(listener);
        return () -> forget(listener);
    }

    private synchronized void forget(Runnable listener) {
        listeners.remove(listener);
    }
}
