package io.freshet.runtime.admin;

import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Calls;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Paces what one machine's nodes send to those that are catching up on other machines. When a zone returns, all its voters and replicas
 * ask at once, and would fill the links that commits and steps need. The machine's first voter or replica keeps the account for all.
 * Only time depends on it, so a node whose keeper doesn't answer keeps its own.
 */
public final class CatchUpBudget {
    private static final Protocol<Spend, Wait> PROTOCOL = Protocol.of("catch-up-budget", 1, Spend.class, Wait.class);
    private static final Duration KEEPER_PATIENCE = Duration.ofMillis(100);

    /** A receiver takes a second of silence for a lost sender. */
    private static final long LONGEST_WAIT_NANOS = Duration.ofMillis(600).toNanos();

    /** A receiver that has asked for nothing for so long has begun anew. */
    private static final long PAUSE_NANOS = Duration.ofSeconds(10).toNanos();

    /** Less than this is sent at once, and counts with the next. */
    private static final long LEAST_BYTES = 256 << 10;

    private record Spend(long bytes) {}

    private record Wait(long nanos) {}

    private final Env env;
    private final String receiver;
    private final Account own;
    private long unreported;
    private long lastHead;
    private long lastNanos;
    private long freeEntries;

    /** For what the node of this loop sends to one other. */
    public CatchUpBudget(Env env, String receiver) {
        this.receiver = receiver;
        this.env = env;
        this.own = new Account(env);
        this.lastNanos = env.nanoTime() - 2 * PAUSE_NANOS;
    }

    /** Lets the machine's other nodes have this one keep their account. */
    public static void serve(Env env) {
        Account account = new Account(env);
        Calls.serve(env.network(), PROTOCOL, (spend, reply) -> reply.accept(new Wait(account.spend(spend.bytes()))));
    }

    /** Whether this is what a keeper is asked by, which all that a node runs must share. */
    public static boolean isItsProtocol(Protocol<?, ?> protocol) {
        return PROTOCOL.equals(protocol);
    }

    /**
     * Like {@link #spend}, for entries of a log whose last is now {@code head}. As many as the log has gained since the first call only keep
     * up with the writers, and are free. So no budget can keep a node behind for good.
     */
    public void spendOnLog(long bytes, long entries, long head, Runnable then) {
        long now = env.nanoTime();
        freeEntries = now - lastNanos > PAUSE_NANOS ? 0 : freeEntries + Math.max(0, head - lastHead);
        lastNanos = now;
        lastHead = head;
        long free = Math.min(freeEntries, entries);
        freeEntries -= free;
        spend(free == entries ? 0 : bytes * (entries - free) / entries, then);
    }

    /** Counts bytes, and calls back, perhaps at once, when they may go. */
    public void spend(long bytes, Runnable then) {
        boolean isElsewhere = env.config()
                .find(receiver)
                .filter(node -> !node.machine().equals(env.self().machine()))
                .isPresent();
        unreported += isElsewhere ? bytes : 0;
        if (!isElsewhere || unreported < LEAST_BYTES) {
            then.run();
            return;
        }
        long spent = unreported;
        unreported = 0;
        String keeper = keeper();
        if (keeper == null) {
            env.schedule(Duration.ofNanos(own.spend(spent)), then);
            return;
        }
        CallClient<Spend, Wait> client = new CallClient<>(env, keeper, PROTOCOL);
        client.call(new Spend(spent), KEEPER_PATIENCE, outcome -> {
            client.close();
            long nanos = outcome instanceof Outcome.Done<Wait>(Wait wait) ? wait.nanos() : own.spend(spent);
            env.schedule(Duration.ofNanos(nanos), then);
        });
    }

    private @Nullable String keeper() {
        return env.config().nodes().stream()
                .filter(node -> node.machine().equals(env.self().machine()))
                .filter(node -> node.role().isVoter() || node.role() == Role.REPLICA)
                .map(NodeSpec::name)
                .findFirst()
                .orElse(null);
    }

    private static final class Account {
        private final Env env;
        private final long bytesPerSecond;

        /** When all that has been granted will have been paid for. */
        private long paidNanos;

        Account(Env env) {
            this.env = env;
            this.bytesPerSecond = Math.max(1, env.config().get(ClusterSetting.CATCH_UP_BYTES));
            this.paidNanos = env.nanoTime();
        }

        /** Returns how long the bytes must wait. */
        long spend(long bytes) {
            long now = env.nanoTime();
            long wait = Math.clamp(paidNanos - now, 0, LONGEST_WAIT_NANOS);
            paidNanos = now + wait + TimeUnit.SECONDS.toNanos(1) * bytes / bytesPerSecond;
            return wait;
        }
    }
}
