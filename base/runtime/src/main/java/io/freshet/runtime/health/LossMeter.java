package io.freshet.runtime.health;

import io.freshet.runtime.Env;
import io.freshet.runtime.config.NodeSpec;
import java.util.HashMap;
import java.util.Map;

/** How many of a loop's packets are lost. One bad peer spoils only its own links, so the figure is the median over machines. */
final class LossMeter {
    /** Fewer packets than this are counted as this many, so that a few losses on a quiet link are no high share. */
    private static final double LEAST_PACKETS = 100;

    private static final double REMEMBERED_PACKETS = 500;
    private static final double FADING = 0.95;

    private static final class Tally {
        double sent;
        double resent;
    }

    private final Env env;
    private final Map<String, Tally> byPlace = new HashMap<>();

    LossMeter(Env env) {
        this.env = env;
    }

    /** Call it about once a second. */
    double readPercent() {
        for (Tally tally : byPlace.values()) {
            double kept = Math.min(FADING, REMEMBERED_PACKETS / tally.sent);
            tally.sent *= kept;
            tally.resent *= kept;
        }
        env.network().takeTraffic((peer, sent, resent) -> {
            Tally tally = byPlace.computeIfAbsent(placeOf(peer), _ -> new Tally());
            tally.sent += sent;
            tally.resent += resent;
        });
        byPlace.values().removeIf(tally -> tally.sent < 1);
        double[] shares = byPlace.values().stream()
                .filter(tally -> tally.sent >= LEAST_PACKETS / 4)
                .mapToDouble(tally -> 100 * tally.resent / Math.max(tally.sent, LEAST_PACKETS))
                .sorted()
                .toArray();
        return shares.length == 0 ? 0 : shares[(shares.length - 1) / 2];
    }

    private String placeOf(String peer) {
        return env.config()
                .find(peer)
                .map(NodeSpec::machine)
                .filter(machine -> !machine.equals(env.self().machine()))
                .orElse(peer);
    }
}
