package io.freshet.runtime.config;

import io.freshet.core.ClusterVersion;
import io.freshet.core.Versions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;

/** One process's {@link ClusterConfig}, whose membership only moves forward. Any thread may use it. */
public final class CurrentConfig {
    private final Set<Runnable> listeners = new LinkedHashSet<>();
    private final SpokenVersion version;
    private volatile ClusterConfig config;
    private volatile boolean isEnding;

    /**
     * That of a real process.
     *
     * @throws VersionException if the file's cluster version is too new for this build
     */
    public CurrentConfig(ClusterConfig file) {
        this(file, Versions.OF_THIS_BUILD, ClusterVersion::raiseTo);
    }

    /** That of a process whose build speaks these versions. {@code allow} is told of each that it comes to speak. An older cluster is
     * converted as it starts, so it speaks the oldest of them at once. */
    public CurrentConfig(ClusterConfig file, Versions own, IntConsumer allow) {
        this.config = file;
        this.version = new SpokenVersion(Math.max(file.spokenVersion(), own.oldest()), own, allow);
    }

    public SpokenVersion version() {
        return version;
    }

    public ClusterConfig get() {
        return config;
    }

    /** Whether the process is about to end on request, and so should lead nothing. */
    public boolean isEnding() {
        return isEnding;
    }

    public void beginEnding() {
        isEnding = true;
    }

    /** Takes whatever is later in the membership than in the one in hand, and tells the listeners. */
    public synchronized void adopt(Membership membership) {
        if (membership.isNewsTo(config.membership())) {
            version.hear(membership.spokenVersion());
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
