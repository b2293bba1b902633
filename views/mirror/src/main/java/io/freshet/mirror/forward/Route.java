package io.freshet.mirror.forward;

import io.freshet.mirror.follow.Owners;
import io.freshet.mirror.forward.OwnerLink.Fitness;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calls for views that have the same shard and owners, and the one gateway that serves them now. */
final class Route {
    private static final Logger LOG = LoggerFactory.getLogger(Route.class);

    /** Two owners lose and find a shard's leader together, but their pulses tell of it at different times. */
    private static final int POOR_TICKS = 8;
    /** A gateway that is back must last this long before it is given its calls again. */
    private static final int RETURN_TICKS = 200;

    private final int shard;
    private final List<OwnerLink> choices;
    private final Set<Call> calls = new LinkedHashSet<>();
    private OwnerLink chosen;
    private int worseTicks;

    /** {@code choices} has the two owners first, and ends with this gateway itself. */
    Route(int shard, List<OwnerLink> choices) {
        this.shard = shard;
        this.choices = choices;
        this.chosen = best();
    }

    void open(Call call) {
        calls.add(call);
        chosen.open(call);
    }

    void close(Call call) {
        calls.remove(call);
        chosen.cancel(call);
    }

    /** Takes a call over, and leaves it alone if it is with the same gateway. */
    void take(Call call, Route from) {
        if (chosen.equals(from.chosen)) {
            from.calls.remove(call);
            calls.add(call);
        } else {
            from.close(call);
            open(call);
        }
    }

    /** The link has been made afresh. */
    void askAgain(OwnerLink link) {
        if (chosen.equals(link)) {
            calls.forEach(link::open);
        }
    }

    void review() {
        OwnerLink best = best();
        worseTicks = best.equals(chosen) ? 0 : worseTicks + 1;
        int patience = switch (chosen.fitnessFor(shard)) {
            case GONE -> 0;
            // After a cut, links come back in any order. A stand-in would fetch every view for calls that are about to
            // leave it.
            case POOR ->
                best.fitnessFor(shard) == Fitness.GOOD && choices.indexOf(best) < Owners.COUNT
                        ? POOR_TICKS
                        : RETURN_TICKS;
            case GOOD -> RETURN_TICKS;
        };
        if (worseTicks > patience) {
            if (!calls.isEmpty()) {
                LOG.info(
                        "{} calls for views of shard {} move from {}, which is {}, to {}",
                        calls.size(),
                        shard,
                        chosen.gateway(),
                        chosen.fitnessFor(shard),
                        best.gateway());
            }
            calls.forEach(chosen::cancel);
            calls.forEach(best::open);
            chosen = best;
            worseTicks = 0;
        }
    }

    /** Others stand in only if both owners are gone, and all gateways then agree on which. So a shard's silence starts no rush for copies. */
    private OwnerLink best() {
        OwnerLink second = choices.get(1);
        if (choices.getFirst().fitnessFor(shard) != Fitness.GOOD && second.fitnessFor(shard) == Fitness.GOOD) {
            return second;
        }
        return choices.stream()
                .filter(link -> link.fitnessFor(shard) != Fitness.GONE)
                .findFirst()
                .orElse(choices.getLast());
    }
}
