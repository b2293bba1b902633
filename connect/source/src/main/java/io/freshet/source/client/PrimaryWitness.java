package io.freshet.source.client;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.client.LeaderLink;
import io.freshet.runtime.Env;
import io.freshet.source.wire.WitnessProtocol;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Remembers the log behind every answer that a process has had from a source, and tells each of its primaries. */
public final class PrimaryWitness implements LeaderLink.Listener<WitnessProtocol.Accepted> {
    /** Every gateway has such a link to every source, and nobody waits for it in the first second. */
    private static final int SLOWNESS = 10;

    private final String source;
    private final Map<Long, Bookmark> lastOfReign = new TreeMap<>();
    private @Nullable LeaderLink<WitnessProtocol.Testimony, WitnessProtocol.Accepted> link;

    public PrimaryWitness(String source) {
        this.source = source;
    }

    /** Any thread may call it. */
    public synchronized void note(Bookmark bookmark) {
        lastOfReign.merge(bookmark.reign(), bookmark, (one, other) -> one.index() > other.index() ? one : other);
    }

    /** Call it now and then, always on the same loop. */
    public void testify(Env env) {
        boolean exists = env.config().sources().contains(source);
        if (exists && link == null) {
            link = new LeaderLink<>(env, env.config().sourceVoters(source), WitnessProtocol.PROTOCOL, this, SLOWNESS);
        } else if (!exists && link != null) {
            link.close();
            link = null;
            forget();
        }
        send();
    }

    @Override
    public void onConnected(String leader) {
        send();
    }

    @Override
    public synchronized void onMessage(WitnessProtocol.Accepted accepted) {
        lastOfReign.values().removeAll(accepted.replaced());
        note(accepted.bookmark());
    }

    /** A later source of this name has a log of its own. */
    private synchronized void forget() {
        lastOfReign.clear();
    }

    private synchronized void send() {
        if (link != null && link.isWritable()) {
            link.send(new WitnessProtocol.Testimony(List.copyOf(lastOfReign.values())));
        }
    }
}
