package io.freshet.runtime;

/** Carries the changes of a process's membership onto one of its loops. */
final class MembershipWatch implements Timer {
    private final Runnable stopListening;
    private boolean cancelled;

    MembershipWatch(Env env, Runnable task) {
        stopListening = env.current()
                .listen(() -> env.execute(() -> {
                    if (!cancelled) {
                        task.run();
                    }
                }));
    }

    @Override
    public void cancel() {
        cancelled = true;
        stopListening.run();
    }
}
