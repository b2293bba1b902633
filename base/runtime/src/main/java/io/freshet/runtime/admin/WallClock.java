package io.freshet.runtime.admin;

import io.freshet.runtime.Env;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Calls;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Lets any node read any other's wall clock. */
public final class WallClock {
    private static final Protocol<Ask, Reading> PROTOCOL = Protocol.of("wall-clock", 1, Ask.class, Reading.class);

    private record Ask() {}

    private record Reading(long micros) {}

    private WallClock() {}

    public static void serve(Env env) {
        Calls.serve(env.network(), PROTOCOL, (_, reply) -> reply.accept(new Reading(env.wallMicros())));
    }

    /** Calls back once, with nothing if the node has not answered in time. */
    public static void read(Env env, String node, Duration timeout, Consumer<OptionalLong> micros) {
        CallClient<Ask, Reading> client = new CallClient<>(env, node, PROTOCOL);
        client.call(new Ask(), timeout, outcome -> {
            client.close();
            micros.accept(
                    outcome instanceof Outcome.Done<Reading>(Reading reading)
                            ? OptionalLong.of(reading.micros())
                            : OptionalLong.empty());
        });
    }
}
