package io.freshet.source.voter;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import io.freshet.source.wire.WitnessProtocol;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What the gateways have told this primary of the log. Every answer that a client has had went through one of them. One that is
 * paused looks like one that is dead, so a silent one is waited for until it speaks or leaves the cluster.
 */
final class Testimonies {
    private final Env env;
    private final ReplicatedGroup<?> group;
    private final Map<String, WitnessProtocol.Testimony> byGateway = new TreeMap<>();
    private final Set<Bookmark> givenUp = new HashSet<>();
    private final List<Runnable> waiting = new ArrayList<>();
    private boolean isWaived;

    Testimonies(Env env, ReplicatedGroup<?> group) {
        this.env = env;
        this.group = group;
    }

    void hear(String gateway, WitnessProtocol.Testimony testimony) {
        byGateway.put(gateway, testimony);
    }

    /** The gateways that are still waited for. */
    List<String> silent() {
        return env.config().names(Role.GATEWAY).stream()
                .filter(gateway -> !isWaived && !byGateway.containsKey(gateway))
                .toList();
    }

    /** Lets those go on that wait for the last gateway. Call it once a testimony has been acted on, and when gateways may have left. */
    void review() {
        if (!waiting.isEmpty() && silent().isEmpty()) {
            List<Runnable> due = List.copyOf(waiting);
            waiting.clear();
            due.forEach(Runnable::run);
        }
    }

    /** Calls back once no gateway is waited for. */
    void await(Runnable then) {
        waiting.add(then);
        review();
    }

    /** Does without the silent ones. */
    void waive() {
        isWaived = true;
        review();
    }

    /** Whether the log has all that any client was told. A gateway that has seen nothing has restarted, and may have forgotten. */
    boolean vouch() {
        return !showALoss()
                && env.config().names(Role.GATEWAY).stream()
                        .map(byGateway::get)
                        .allMatch(told -> told != null && !told.seen().isEmpty());
    }

    /** Whether this gateway has seen commits that the log lacks. */
    boolean showALoss(String gateway) {
        WitnessProtocol.Testimony told = byGateway.get(gateway);
        return told != null && !told.all().stream().allMatch(seen -> group.continues(seen) || givenUp.contains(seen));
    }

    boolean showALoss() {
        return byGateway.keySet().stream().anyMatch(this::showALoss);
    }

    /** From now on, what has been told so far shows no loss. */
    void giveUp() {
        byGateway.values().forEach(told -> givenUp.addAll(told.all()));
    }

    void stop() {
        waiting.clear();
    }
}
