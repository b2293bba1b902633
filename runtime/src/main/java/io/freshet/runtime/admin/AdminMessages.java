package io.freshet.runtime.admin;

import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.net.Protocol;

/** The admin protocol. Injected cuts do not apply to it. */
final class AdminMessages {
    static final Protocol<Request, Reply> PROTOCOL =
            Protocol.of(AdminService.PROTOCOL_NAME, 1, Request.class, Reply.class);

    private AdminMessages() {}

    sealed interface Request {}

    record GetStatus() implements Request {}

    record GetReadings() implements Request {}

    record Adopt(Membership membership) implements Request {}

    record Restart() implements Request {}

    sealed interface Fault extends Request {}

    record MergeCuts(Cuts cuts) implements Fault {}

    record SetReplayLag(long millis) implements Fault {}

    /** With 0 seconds, only SIGCONT wakes it. */
    record Freeze(int seconds) implements Fault {}

    record Crash(int secondsDown) implements Fault {}

    record Pause(int seconds, boolean thenDie) implements Fault {}

    sealed interface Reply {}

    record Status(long pid, NodeStatus status) implements Reply {}

    record KnownCuts(Cuts cuts) implements Reply {}

    record Counted(Readings readings) implements Reply {}

    record Obeyed() implements Reply {}
}
