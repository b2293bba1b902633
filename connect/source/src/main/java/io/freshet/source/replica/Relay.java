package io.freshet.source.replica;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.Link;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.wire.FeedProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Follows the log through another replica, so that the primary feeds only a few however many there are.
 *
 * <p>The first few replicas of the membership follow the primary. Each later one follows one of the first quarter of
 * those before it, the nearest first, which makes a shallow tree with no cycle.
 */
final class Relay {
    private static final Duration TICK = Duration.ofMillis(50);
    private static final int SILENT_TICKS = 6;
    private static final int FAN_OUT = 4;

    /** After this many feeders have failed, the primary is quicker than trying more. */
    private static final int CHOICES = 2;

    private final Env env;
    private final ReplicaLog log;
    private final Iterator<String> feeders;
    private final Consumer<List<CommittedEntry>> onEntries;
    private final Runnable onFailed;
    private final Timer ticker;
    private Link<FeedProtocol.Request> link;
    private int quietTicks;
    private boolean heard;
    private boolean reading = true;

    /** Tries the feeders in turn, of which there must be one. When none is left, it closes and says so. */
    Relay(Env env, ReplicaLog log, List<String> feeders, Consumer<List<CommittedEntry>> onEntries, Runnable onFailed) {
        this.env = env;
        this.log = log;
        this.feeders = feeders.iterator();
        this.onEntries = onEntries;
        this.onFailed = onFailed;
        this.ticker = env.every(TICK, this::tick);
        this.link = connect();
    }

    /** The replicas that should feed this one, best first; or none, if the primary should. */
    static List<String> feedersOf(NodeSpec self, ClusterConfig config) {
        int direct = config.get(ClusterSetting.SOURCE_DIRECT_REPLICAS).intValue();
        List<NodeSpec> earlier = config.active(Role.REPLICA).stream()
                .filter(node -> node.group().equals(self.group()))
                .takeWhile(node -> !node.name().equals(self.name()))
                .toList();
        if (earlier.size() < direct) {
            return List.of();
        }
        List<NodeSpec> above = new ArrayList<>(earlier.subList(0, Math.max(direct, earlier.size() / FAN_OUT)));
        Collections.rotate(above, -earlier.size());
        return above.stream()
                .sorted(Comparator.comparingInt(self::distanceTo))
                .limit(CHOICES)
                .map(NodeSpec::name)
                .toList();
    }

    String feeder() {
        return link.peer();
    }

    boolean isFlowing() {
        return heard && quietTicks < SILENT_TICKS / 2;
    }

    void setReading(boolean wanted) {
        reading = wanted;
        link.setReading(wanted);
    }

    void close() {
        ticker.cancel();
        link.close();
    }

    private Link<FeedProtocol.Request> connect() {
        quietTicks = 0;
        heard = false;
        Link<FeedProtocol.Request> opened =
                env.network().connect(feeders.next(), FeedProtocol.PROTOCOL, this::onMessage);
        opened.setReading(reading);
        opened.send(new FeedProtocol.Tail(log.received()));
        return opened;
    }

    private void onMessage(FeedProtocol.Reply reply) {
        if (reply instanceof FeedProtocol.Entries(List<CommittedEntry> entries)
                && (entries.isEmpty() || entries.getFirst().follows(log.received()))) {
            quietTicks = 0;
            heard = true;
            onEntries.accept(entries);
        } else {
            tryNext();
        }
    }

    private void tick() {
        if (!link.isOpen() || (reading && ++quietTicks >= SILENT_TICKS)) {
            tryNext();
        }
    }

    private void tryNext() {
        link.close();
        if (feeders.hasNext()) {
            link = connect();
        } else {
            close();
            onFailed.run();
        }
    }
}
