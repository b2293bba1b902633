package io.freshet.worker;

import io.freshet.controller.placement.Part;
import io.freshet.controller.placement.Upcoming;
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

    /** After the switch the cores go first to the gateways, which have subscribers to tell, and to the source, which applies the seal. */
    private static final Duration REST = Duration.ofSeconds(1);

    private final Env env;
    private final Lead lead;
    private final SourceChanges.Stop stop;
    private Part.Yield order;
    private @Nullable Timer ticker;
    private Duration waited = Duration.ZERO;
    private Duration rested = Duration.ZERO;
    private boolean isWithdrawn;
    private boolean isLifted;

    SealStop(Env env, Part.Yield order, StepInput gate, Lead lead) {
        this.env = env;
        this.order = order;
        this.lead = lead;
        this.stop = switch (order.upcoming()) {
            case Upcoming.Commit commit -> gate.stopAtSeal(commit, this::met);
            case Upcoming.Midnight midnight -> lead.stopAt(midnight.atMicros(), this::met);
        };
    }

    /** Takes a later order, and returns false if that is about another transaction. */
    boolean renew(Part.Yield later) {
        if (!later.upcoming().equals(order.upcoming())) {
            return false;
        }
        order = later;
        return true;
    }

    /** The order no longer stands. */
    void withdraw() {
        isWithdrawn = true;
        if (ticker == null) {
            lift();
        }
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
        if (ticker == null && !isLifted) {
            ticker = env.every(TICK, this::tick);
        }
    }

    private void tick() {
        waited = waited.plus(TICK);
        if (lead.isMakingUp() && !lead.isUrgent()) {
            rested = rested.plus(TICK);
            if (rested.compareTo(REST) >= 0) {
                lift();
            }
        } else if (isWithdrawn || !lead.seesShadow() || waited.toMillis() >= order.patienceMillis()) {
            lift();
        }
    }
}
