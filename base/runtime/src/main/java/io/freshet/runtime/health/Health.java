package io.freshet.runtime.health;

import java.util.Arrays;
import java.util.Optional;

/**
 * What a machine has lately done to one loop. None of it rises with the loop's own work, so a leader's can be compared with a follower's.
 *
 * @param slowdown how many times longer its work takes than it would with a core to itself
 * @param syncMillis how long its log takes to sync, or 0 if it has none
 * @param lossPercent how many of its packets have to be sent again, to most of its peers
 */
public record Health(double slowdown, double syncMillis, double lossPercent) {
    public static final Health WELL = new Health(1, 0, 0);

    /** Whether some figure is bad enough to be worth comparing. */
    public boolean isSuspect() {
        return symptomBeside(WELL).isPresent();
    }

    /** The gravest way in which this is both bad and much worse than a peer's. */
    public Optional<Symptom> symptomBeside(Health peer) {
        return Arrays.stream(Symptom.values())
                .filter(symptom -> symptom.shows(this, peer))
                .findFirst();
    }

    public boolean isSickBeside(Health peer) {
        return symptomBeside(peer).isPresent();
    }
}
