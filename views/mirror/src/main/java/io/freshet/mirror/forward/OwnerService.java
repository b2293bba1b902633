package io.freshet.mirror.forward;

import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** The answering side: a session for each gateway that asks, and one pace at which they all send. */
final class OwnerService {
    /** A moment's steps arrive one by one. Spacing lets each message, and each wake-up of its receiver, serve several. */
    private static final long SPACING_NANOS = Duration.ofMillis(5).toNanos();

    private final Env env;
    private final OwnMirror own;
    private final Set<OwnerSession> sessions = new LinkedHashSet<>();
    private final Queue<Runnable> due = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private long sentNanos;

    private OwnerService(Env env, OwnMirror own) {
        this.env = env;
        this.own = own;
        this.sentNanos = env.nanoTime();
    }

    static void start(Env env, OwnMirror own) {
        OwnerService service = new OwnerService(env, own);
        env.network().serve(Forwarding.PROTOCOL, link -> {
            OwnerSession session = new OwnerSession(env, own, link, service::beforeNextSend);
            service.sessions.add(session);
            session.pulse();
            return session;
        });
        env.every(Forwarding.PULSE, () -> {
            service.sessions.removeIf(OwnerSession::isClosed);
            service.sessions.forEach(OwnerSession::pulse);
        });
    }

    /** Any thread may call it. */
    private void beforeNextSend(Runnable task) {
        due.add(task);
        if (!isScheduled.get() && isScheduled.compareAndSet(false, true)) {
            own.mirror()
                    .afterTurn(() -> env.execute(() -> env.schedule(
                            Duration.ofNanos(Math.max(0, sentNanos + SPACING_NANOS - env.nanoTime())), this::send)));
        }
    }

    private void send() {
        sentNanos = env.nanoTime();
        isScheduled.set(false);
        for (Runnable task = due.poll(); task != null; task = due.poll()) {
            task.run();
        }
        sessions.forEach(OwnerSession::onWritable);
    }
}
