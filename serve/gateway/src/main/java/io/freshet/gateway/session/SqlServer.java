package io.freshet.gateway.session;

import io.freshet.gateway.activity.SessionDirectory;
import io.freshet.gateway.auth.Users;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.net.Channels;
import io.freshet.gateway.net.ClientTls;
import io.freshet.gateway.statement.Statements;
import io.freshet.gateway.subscribe.Feeds;
import io.freshet.gateway.system.SystemCatalog;
import io.freshet.gateway.wire.FrontendDecoder;
import io.freshet.runtime.Env;
import io.freshet.runtime.Ticks;
import io.freshet.runtime.config.ClusterSetting;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Optional;
import java.util.function.IntFunction;

/** Serves SQL on one loop, with what that loop's sessions share. */
public record SqlServer(
        Cluster cluster,
        Feeds feeds,
        Statements statements,
        Users users,
        SessionDirectory directory,
        Optional<ClientTls> tls,
        Ticks ticks,
        Pauses pauses) {
    /** Where a frequent writer and a frequent reader belong just now, given a number of their own. */
    public record Places(IntFunction<SqlServer> writers, IntFunction<SqlServer> readers, Mover mover) {}

    /** See {@link Channels#move}. */
    @FunctionalInterface
    public interface Mover {
        void move(Channel channel, Env target, Runnable arrived, Runnable stayed);
    }

    /** A server that takes each request at once. */
    public SqlServer(Cluster cluster, Feeds feeds, Users users, SessionDirectory directory, Optional<ClientTls> tls) {
        this(cluster, feeds, users, directory, tls, Duration.ZERO);
    }

    public SqlServer(
            Cluster cluster,
            Feeds feeds,
            Users users,
            SessionDirectory directory,
            Optional<ClientTls> tls,
            Duration tick) {
        this(
                cluster,
                feeds,
                new Statements(
                        Math.toIntExact(4 * cluster.env().config().get(ClusterSetting.GATEWAY_LOOPS)),
                        SystemCatalog.OBJECTS,
                        cluster.meters(),
                        cluster.env().random()),
                users,
                directory,
                tls,
                new Ticks(tick, cluster.env().nanoTime()),
                new Pauses(cluster, directory.liveliness()));
    }

    /** Takes a new connection, which moves to one of the places while it sends many requests. */
    public void serve(Channel channel, Places places) {
        FrontendDecoder decoder = new FrontendDecoder();
        channel.pipeline().addLast(decoder, new Handshake(this, places, decoder, channel));
    }
}
