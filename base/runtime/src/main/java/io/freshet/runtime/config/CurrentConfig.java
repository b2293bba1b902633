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

    /** Takes whatever is later in the membership than in the one in hand, and tells the listeners. */
    public synchronized void adopt(Membership membership) {
        if (membership.isNewsTo(config.membership())) {
            config = config.with(config.membership().merge(membership));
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
