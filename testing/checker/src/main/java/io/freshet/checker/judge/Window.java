package io.freshet.checker.judge;

import io.freshet.checker.model.Frontier;
import java.util.function.Function;

/**
 * The monotonic times between which a frontier can have been the state of its sources.
 *
 * @param after when the last commit that it holds was sent, or the least long
 * @param before when the first that it lacks was acknowledged, or the greatest long
 */
record Window(long after, long before) {
    static Window of(Frontier frontier, Function<String, Ledger> ledgers) {
        long lastSent = Long.MIN_VALUE;
        long firstMissed = Long.MAX_VALUE;
        for (String source : frontier.positions().keySet()) {
            Ledger ledger = ledgers.apply(source);
            lastSent = Math.max(lastSent, ledger.lastSentUpTo(frontier.at(source)));
            firstMissed = Math.min(firstMissed, ledger.firstAcknowledgedAfter(frontier.at(source)));
        }
        return new Window(lastSent, firstMissed);
    }
}
