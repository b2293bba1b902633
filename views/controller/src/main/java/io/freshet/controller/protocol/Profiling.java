package io.freshet.controller.protocol;

import io.freshet.plan.OperatorProfile;
import io.freshet.runtime.net.Protocol;
import java.util.List;

/** A gateway's question to a worker, for EXPLAIN. It is safe to ask twice. */
public final class Profiling {
    public static final Protocol<Request, Reply> PROTOCOL =
            Protocol.of("worker/profile", 1, Request.class, Reply.class);

    private Profiling() {}

    public record Request(long run, long view) {}

    /** The operators that work for the view in this worker's key range; none if it no longer has the range. */
    public record Reply(List<OperatorProfile> operators) {}
}
