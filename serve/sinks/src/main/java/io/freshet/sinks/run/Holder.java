package io.freshet.sinks.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.SinkDef;
import io.freshet.runtime.config.ClusterConfig;
import java.util.Comparator;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Who writes a target.
 *
 * @param cluster tells this cluster from any other, even one that was restored from its backup
 * @param epoch the sink's
 * @param token the lease's
 */
public record Holder(long cluster, long sink, long epoch, long token) {
    /** The token of a sink that has been stopped or dropped. It outranks every lease of its epoch. */
    static final long RELEASED = Long.MAX_VALUE;

    static final Comparator<Holder> RANK =
            Comparator.comparingLong(Holder::epoch).thenComparingLong(Holder::token);

    static Holder of(ClusterConfig config, SinkDef sink, long token) {
        return new Holder(clusterOf(config), sink.id(), sink.epoch(), token);
    }

    static long clusterOf(ClusterConfig config) {
        return UUID.nameUUIDFromBytes(("sinks of " + config.secret()).getBytes(UTF_8))
                .getLeastSignificantBits();
    }

    /** Whether a target that this one has claimed must refuse the other. */
    public boolean outranks(Holder other) {
        return RANK.compare(this, other) > 0;
    }

    public boolean isReleased() {
        return token == RELEASED;
    }

    /** What a release stores in place of the last holder. It takes only its rank, since what the target holds is still that sink's. */
    public Holder over(@Nullable Holder last) {
        return last == null ? new Holder(cluster, 0, epoch, token) : new Holder(last.cluster, last.sink, epoch, token);
    }

    /** Whether the other's frontiers mean the same to this one. */
    public boolean continues(Holder other) {
        return cluster == other.cluster && sink == other.sink;
    }
}
