package io.freshet.runtime.admin;

import io.freshet.core.codec.Since;
import io.freshet.core.codec.Tag;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.net.Protocol;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The admin protocol. Injected cuts do not apply to it. */
final class AdminMessages {
    static final Protocol<Request, Reply> PROTOCOL =
            Protocol.of(AdminService.PROTOCOL_NAME, 1, Request.class, Reply.class);

    private AdminMessages() {}

    sealed interface Request {}

    @Tag(1)
    record GetStatus() implements Request {}

    @Tag(2)
    record GetReadings() implements Request {}

    @Tag(3)
    record Adopt(Membership membership) implements Request {}

    @Tag(4)
    record Restart() implements Request {}

    @Tag(10)
    record KeepClients(int most) implements Request {}

    @Tag(11)
    record GetStart() implements Request {}

    @Tag(12)
    record GetBuild() implements Request {}

    @Tag(13)
    @Since(8)
    record GetSettings() implements Request {}

    sealed interface Fault extends Request {}

    @Tag(5)
    record MergeFaults(Faults faults) implements Fault {}

    @Tag(6)
    record SetReplayLag(long millis) implements Fault {}

    /** With 0 seconds, only SIGCONT wakes it. */
    @Tag(7)
    record Freeze(int seconds) implements Fault {}

    @Tag(8)
    record Crash(int secondsDown) implements Fault {}

    @Tag(9)
    record Pause(int seconds, boolean thenDie) implements Fault {}

    sealed interface Reply {}

    /** @param format that of its folder, which since 5 is the cluster version; null before 4 */
    @Tag(1)
    record Status(long pid, NodeStatus status, @Nullable Integer format) implements Reply {}

    @Tag(2)
    record KnownFaults(Faults faults) implements Reply {}

    @Tag(3)
    record Counted(Readings readings) implements Reply {}

    @Tag(4)
    record Obeyed() implements Reply {}

    @Tag(5)
    record Clients(int count) implements Reply {}

    @Tag(6)
    record Start(long id) implements Reply {}

    @Tag(7)
    record Runs(Build build) implements Reply {}

    @Tag(8)
    @Since(8)
    record Settings(Map<String, String> byName) implements Reply {}
}
