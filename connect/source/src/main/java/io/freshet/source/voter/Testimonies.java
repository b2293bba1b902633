package io.freshet.source.voter;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.Role;
import io.freshet.source.wire.WitnessProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What the gateways have told this primary of the log. Every answer that a client has had went through one of them. */
final class Testimonies {
    /** A gateway that runs finds a new primary in less. One that is later still stops the source, but after it has answered. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final Env env;
    private final ReplicatedGroup<?> group;
    private final Map<String, WitnessProtocol.Testimony> byGateway = new TreeMap<>();
    private final Set<Bookmark> givenUp = new HashSet<>();
    private final List<Runnable> waiting = new ArrayList<>();
    private final Timer patience;
    private boolean areIn;

    Testimonies(Env env, ReplicatedGroup<?> group) {
        this.env = env;
        this.group = group;
        this.patience = env.schedule(PATIENCE, this::waitNoLonger);
    }

    void hear(String gateway, WitnessProtocol.Testimony testimony) {
        byGateway.put(gateway, testimony);
    }

    /** Lets those go on that wait for the last gateway. Call it once a testimony has been acted on. */
    void review() {
        if (!areIn && byGateway.keySet().containsAll(env.config().names(Role.GATEWAY))) {
            waitNoLonger();
        }
    }

    /** Calls back once every gateway has testified, or has had the time to. */
    void await(Runnable then) {
        waiting.add(then);
        if (areIn) {
            waitNoLonger();
        }
        review();
    }

    void waitNoLonger() {
        areIn = true;
        List<Runnable> due = List.copyOf(waiting);
        waiting.clear();
        due.forEach(Runnable::run);
    }

    /** Whether this gateway has seen commits that the log lacks. */
    boolean showALoss(String gateway) {
        WitnessProtocol.Testimony told = byGateway.get(gateway);
        return told != null && !told.seen().stream().allMatch(seen -> group.continues(seen) || givenUp.contains(seen));
    }

    boolean showALoss() {
        return byGateway.keySet().stream().anyMatch(this::showALoss);
    }

    /** From now on, what has been told so far shows no loss. */
    void giveUp() {
        byGateway.values().forEach(told -> givenUp.addAll(told.seen()));
    }

    void stop() {
        patience.cancel();
        waiting.clear();
    }
}
