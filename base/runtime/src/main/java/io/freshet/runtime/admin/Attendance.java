package io.freshet.runtime.admin;

import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.net.Calls;
import io.freshet.runtime.net.Protocol;
import java.util.function.Consumer;

/** Lets the controller ask any node how it is. Unlike a command's question, this one doesn't cross an injected cut. */
public final class Attendance {
    public static final Protocol<Ask, NodeStatus> PROTOCOL = Protocol.of("attendance", 1, Ask.class, NodeStatus.class);

    /** The only request. */
    public record Ask() {}

    private Attendance() {}

    public static void serve(Env env, Consumer<Consumer<NodeStatus>> examine) {
        Calls.serve(env.network(), PROTOCOL, (_, reply) -> examine.accept(reply));
    }
}
