package io.freshet.source.client;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.client.LeaderLink;
import io.freshet.core.ClusterVersion;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.source.Lives;
import io.freshet.source.wire.WitnessProtocol;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Remembers the log behind every answer that a process has had from a source, and tells each of its primaries. */
public final class PrimaryWitness implements LeaderLink.Listener<WitnessProtocol.Accepted> {
    /** Every gateway has such a link to every source, and nobody waits for it in the first second. */
    private static final int SLOWNESS = 10;

    private final Env env;
    private final String source;
    private final Map<Long, Bookmark> lastOfReign = new TreeMap<>();
    private SavedBookmarks.@Nullable Entry inherited;
    private long rounds;
    private long answeredRound;
    private volatile @Nullable Lives lives;
    private @Nullable LeaderLink<WitnessProtocol.Testimony, WitnessProtocol.Accepted> link;

    public PrimaryWitness(Env env, String source) {
        this.env = env;
        this.source = source;
    }

    /** Any thread may call it. */
    public synchronized void note(Bookmark bookmark) {
        lastOfReign.merge(bookmark.reign(), bookmark, (one, other) -> one.index() > other.index() ? one : other);
    }

    /** Takes on what the gateway's last run saw. */
    public synchronized void inherit(SavedBookmarks.Entry saved) {
        inherited = saved;
    }

    /** What the next run should know. */
    public synchronized SavedBookmarks.Entry toSave() {
        List<Bookmark> seen =
                Stream.concat(lastOfReign.values().stream(), saved().stream()).toList();
        return new SavedBookmarks.Entry(source, joinings().max().orElse(0), seen);
    }

    /** As a primary last told them, or null if none has yet. */
    public @Nullable Lives lives() {
        return lives;
    }

    /** The number of a testimony that is yet to be sent. */
    public synchronized long nextRound() {
        return rounds + 1;
    }

    /** Whether {@link #lives} are from after that testimony. */
    public synchronized boolean isAnswered(long round) {
        return answeredRound >= round;
    }

    /** Call it now and then, on the loop that it was made with. */
    public void testify() {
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
        if (inherited != null && accepted.replaced().containsAll(inherited.seen())) {
            inherited = null;
        }
        note(accepted.bookmark());
        lives = Objects.requireNonNullElse(accepted.lives(), Lives.FIRST);
        // Before there are rounds, there are no other lives to rule out.
        answeredRound = Objects.requireNonNullElse(accepted.round(), rounds);
    }

    /** A later source of this name has a log of its own. */
    private synchronized void forget() {
        lastOfReign.clear();
        inherited = null;
        lives = null;
    }

    private List<Bookmark> saved() {
        SavedBookmarks.Entry entry = inherited;
        return entry != null && joinings().anyMatch(joined -> joined <= entry.joined()) ? entry.seen() : List.of();
    }

    private LongStream joinings() {
        return env.config().nodes().stream()
                .filter(node -> node.role() == Role.SOURCE && source.equals(node.source()))
                .mapToLong(NodeSpec::joined);
    }

    private synchronized void send() {
        if (link != null && link.isWritable()) {
            List<Bookmark> seen = List.copyOf(lastOfReign.values());
            rounds++;
            link.send(
                    ClusterVersion.spoken() >= Lives.SINCE
                            ? new WitnessProtocol.Testimony(seen, saved(), rounds)
                            : new WitnessProtocol.Testimony(seen, null, null));
        }
    }
}
