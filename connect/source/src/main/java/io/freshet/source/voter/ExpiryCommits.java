package io.freshet.source.voter;

import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import io.freshet.source.ExpiryOrder;
import io.freshet.source.expiry.Expirer;
import io.freshet.source.log.Changes;
import io.freshet.source.state.Housekeeper;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Commits what the {@link Expirer} finds, one small commit at a time. It gives way to every request that is under way. */
final class ExpiryCommits {
    /** About a millisecond of the loop. */
    private static final int ROWS = 512;

    private static final Duration PAUSE = Duration.ofMillis(2);

    private final Env env;
    private final Expirer expirer;
    private final PrimaryParts parts;
    private final Lane lane;
    private final BooleanSupplier takesRequests;
    private boolean isBusy;

    ExpiryCommits(Env env, Housekeeper housekeeper, PrimaryParts parts, Lane lane, BooleanSupplier takesRequests) {
        this.env = env;
        this.expirer = new Expirer(
                parts.context().database(),
                housekeeper::wake,
                task -> env.pool().execute(Pool.Priority.BULK, task),
                env.metrics());
        this.parts = parts;
        this.lane = lane;
        this.takesRequests = takesRequests;
    }

    void take(ExpiryOrder order) {
        expirer.take(order);
        if (!isBusy) {
            advance();
        }
    }

    void stop() {
        expirer.close();
    }

    private void advance() {
        isBusy = expirer.hasMore() && parts.committer().hasRoomForExpiry();
        if (!isBusy) {
            return;
        }
        if (!takesRequests.getAsBoolean()
                || lane.isSealing()
                || parts.proposer().isBacklogged()) {
            env.schedule(PAUSE, this::advance);
            return;
        }
        Expirer.Step step = expirer.next(ROWS, rule -> rule.written().allMatch(this::isCurrent));
        if (step == null || !lane.allowsOwn(other -> other.isTouchedBy(Changes.of(step.changes())))) {
            env.schedule(expirer.rest(), this::advance);
            return;
        }
        parts.committer().commitOwn(step.changes());
        parts.proposer().whenAcknowledged(() -> {
            step.onMade().run();
            env.schedule(Duration.ZERO, this::advance);
        });
    }

    /** A change of the rule passes a fence here before the catalog has it, so no order from before it can match again. */
    private boolean isCurrent(TableDef table) {
        if (parts.context().database().table(table.id()).isRetired()) {
            return false;
        }
        parts.committer().learn(table);
        TableDef latest = parts.context().definitions().apply(table.id());
        return latest != null && latest.generation().equals(table.generation());
    }
}
