package io.freshet.gateway.session;

import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.net.Channels;
import io.freshet.gateway.settings.Setting;
import io.freshet.gateway.transaction.CommitGuard;
import io.freshet.gateway.wire.Backend;
import io.freshet.runtime.Env;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps a client that has gone from committing. Its close is seen only after all that it sent before, and much of that may
 * still wait in its own machine. But a closed socket answers any data with a reset, which overtakes everything. So while
 * much input waits behind a commit, the client is sent a message that means nothing, again and again.
 */
final class Presence implements CommitGuard {
    private static final Duration PROBE_PERIOD = Duration.ofMillis(50);
    private static final Duration ANSWER_POLL = Duration.ofMillis(1);

    /** Of the 2 s for which a commit may outlive its client, this is what the writer's lease leaves. */
    private static final long LONGEST_GAP_NANOS = Duration.ofMillis(150).toNanos();

    private final Env env;
    private final Inbox inbox;
    private final Channel channel;
    private boolean committing;
    private boolean watching;
    private long probedAt;

    /** Whether the probes had a gap, and none has been answered since. */
    private boolean inDoubt;

    Presence(Env env, Inbox inbox, Channel channel) {
        this.env = env;
        this.inbox = inbox;
        this.channel = channel;
        this.probedAt = env.nanoTime() - LONGEST_GAP_NANOS;
    }

    @Override
    public CompletableFuture<Done> pass(Job job, Supplier<CompletableFuture<Done>> commit) {
        committing = true;
        CompletableFuture<Done> outcome = Futures.attempt(
                () -> inbox.mayHideAClose() ? confirm(job).thenCompose(_ -> commit.get()) : commit.get());
        return Futures.andFinally(outcome, () -> committing = false);
    }

    /** Call it when input has arrived. A commit that is under way is cancelled if the client turns out to have gone. */
    void watch() {
        if (committing && !watching && inbox.mayHideAClose()) {
            watching = true;
            probeIfDue();
            env.schedule(PROBE_PERIOD, () -> {
                watching = false;
                watch();
            });
        }
    }

    private CompletableFuture<Done> confirm(Job job) {
        probeIfDue();
        watch();
        return Futures.repeat(() -> inDoubt
                ? job.sleep(ANSWER_POLL).thenApply(_ -> {
                    probeIfDue();
                    inDoubt = !Channels.hasAcknowledgedAll(channel);
                    return true;
                })
                : Futures.stop());
    }

    private void probeIfDue() {
        long now = env.nanoTime();
        if (now - probedAt < PROBE_PERIOD.toNanos()) {
            return;
        }
        inDoubt |= now - probedAt >= LONGEST_GAP_NANOS;
        probedAt = now;
        // A client that closes with data unread resets the connection by itself.
        if (channel.isWritable()) {
            ByteBuf probe = channel.alloc().ioBuffer();
            Backend.parameterStatus(probe, Setting.SERVER_ENCODING.sqlName(), Setting.SERVER_ENCODING.initial());
            var _ = channel.writeAndFlush(probe, channel.voidPromise());
        }
    }
}
