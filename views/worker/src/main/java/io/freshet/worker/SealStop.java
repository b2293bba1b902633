package io.freshet.worker;

import io.freshet.controller.placement.Part;
import io.freshet.core.Moment;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.SourceChanges;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a run out of the step with a big transaction's seal while its group's shadow is about to publish that. The step would take the
 * cores and the stores from the switch. If the wait ends too soon the two race, and the stores fence the loser.
 */
final class SealStop {
    private static final Duration TICK = Duration.ofMillis(50);

    private final Env env;
    private final Lead lead;
    private final SourceChanges.Stop stop;
    private Part.Yield order;
    private @Nullable Timer ticker;
    private boolean isLifted;

    SealStop(Env env, Part.Yield order, StepInput gate, Lead lead) {
        this.env = env;
        this.order = order;
        this.lead = lead;
        this.stop = gate.stopAtSeal(order.upcoming(), this::met);
    }

    /** Takes a later order, and returns false if that is about another transaction. */
    boolean renew(Part.Yield later) {
        if (!later.upcoming().equals(order.upcoming())) {
            return false;
        }
        order = later;
        return true;
    }

    void lift() {
        if (ticker != null) {
            ticker.cancel();
        }
        if (!isLifted) {
            isLifted = true;
            stop.goOn();
        }
    }

    private void met(Moment step) {
        lead.leaveToShadow(step);
        long began = env.nanoTime();
        if (ticker == null && !isLifted) {
            ticker = env.every(TICK, () -> {
                if (!lead.seesShadow() || (env.nanoTime() - began) / 1_000_000 >= order.patienceMillis()) {
                    lift();
                }
            });
        }
    }
}
