package io.freshet.postgres.probe;

import io.freshet.controller.ControllerNode;
import io.freshet.plan.PostgresSourceDef;
import io.freshet.runtime.Env;
import io.freshet.source.SourceProbe;

/** The probes of real servers. */
public final class PostgresProbes implements ControllerNode.FollowedProbes {
    /** Enough to have the code compiled. Until it is, two readings are too far apart to agree. */
    private static final int REHEARSED_PAIRS = 400;

    private final FirstReadings firstReadings = new FirstReadings();

    @Override
    public SourceProbe connect(Env env, PostgresSourceDef source) {
        return new PostgresProbe(
                env,
                source,
                (server, onOpen, onBroken) -> new JdbcLine(env, source, server, onOpen, onBroken),
                firstReadings);
    }

    /** Loading the driver, and a first login, take a second on a busy machine. */
    @Override
    public void rehearse(Env env, PostgresSourceDef source) {
        new JdbcLine(env, source, source.servers().getFirst(), _ -> {}, _ -> {}).rehearseAndClose(REHEARSED_PAIRS);
    }
}
