package io.freshet.runtime.real;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a loop's looks at its sockets apart, so that each turn finds several messages. Being woken for a message costs
 * both ends more than handling it does. The pause is spent away from the sockets, where no sender has to wake the loop.
 * Timers and other threads' tasks don't wait for its end, so work that takes many of those is no slower.
 */
final class SpacedTurns implements IoHandler {
    /** A shorter pause would cost as much as it saves. */
    private static final long LEAST_PAUSE_NANOS = 100_000;

    private final IoHandler sockets;
    private final LongSupplier spacingNanos;
    private volatile @Nullable Thread pausing;
    private long lookedAt = System.nanoTime();
    private long idleNanos;

    SpacedTurns(IoHandler sockets, LongSupplier spacingNanos) {
        this.sockets = sockets;
        this.spacingNanos = spacingNanos;
    }

    /** For how long the loop has had nothing to do, or has paused. Ask on the loop. */
    long idleNanos() {
        return idleNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        long start = System.nanoTime();
        int handled = turn(new Timed(context));
        idleNanos += System.nanoTime() - start;
        return handled;
    }

    private int turn(IoHandlerContext context) {
        long spacing = spacingNanos.getAsLong();
        if (spacing >= LEAST_PAUSE_NANOS) {
            long pause = lookedAt + spacing - System.nanoTime();
            if (pause >= LEAST_PAUSE_NANOS) {
                pausing = Thread.currentThread();
                if (context.canBlock()) {
                    LockSupport.parkNanos(Math.min(pause, context.delayNanos(System.nanoTime())));
                }
                pausing = null;
                long now = System.nanoTime();
                if (lookedAt + spacing - now >= LEAST_PAUSE_NANOS && context.delayNanos(now) >= LEAST_PAUSE_NANOS) {
                    // Only a task has come. A look now would find a request whose answer would bring the next task.
                    return 0;
                }
            }
            lookedAt = System.nanoTime();
        }
        return sockets.run(context);
    }

    @Override
    public void initialize() {
        sockets.initialize();
    }

    @Override
    public void prepareToDestroy() {
        sockets.prepareToDestroy();
    }

    @Override
    public void destroy() {
        sockets.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return sockets.register(handle);
    }

    @Override
    public void wakeup() {
        LockSupport.unpark(pausing);
        sockets.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return sockets.isCompatible(handleType);
    }

    /** Hears how much of a turn went to the sockets that were ready. */
    private final class Timed implements IoHandlerContext {
        private final IoHandlerContext loop;

        Timed(IoHandlerContext loop) {
            this.loop = loop;
        }

        @Override
        public boolean canBlock() {
            return loop.canBlock();
        }

        @Override
        public long delayNanos(long nowNanos) {
            return loop.delayNanos(nowNanos);
        }

        @Override
        public long deadlineNanos() {
            return loop.deadlineNanos();
        }

        @Override
        public boolean shouldReportActiveIoTime() {
            return true;
        }

        @Override
        public void reportActiveIoTime(long nanos) {
            idleNanos -= nanos;
        }
    }
}
