package io.freshet.gateway.session;

import io.freshet.gateway.auth.Users;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.net.ClientTls;
import io.freshet.gateway.statement.Statements;
import io.freshet.gateway.subscribe.Feeds;
import io.freshet.gateway.system.SystemCatalog;
import io.freshet.gateway.wire.FrontendDecoder;
import io.freshet.runtime.config.ClusterSetting;
import io.netty.channel.Channel;
import java.util.Optional;
import java.util.function.IntFunction;

/** Serves SQL on one loop, with what that loop's sessions share. */
public record SqlServer(
        Cluster cluster,
        Feeds feeds,
        Statements statements,
        Users users,
        CancelKeys cancelKeys,
        Optional<ClientTls> tls) {
    public SqlServer(Cluster cluster, Feeds feeds, Users users, CancelKeys cancelKeys, Optional<ClientTls> tls) {
        this(
                cluster,
                feeds,
                new Statements(
                        Math.toIntExact(2 * cluster.env().config().get(ClusterSetting.GATEWAY_LOOPS)),
                        SystemCatalog.OBJECTS,
                        cluster.meters(),
                        cluster.env().random()),
                users,
                cancelKeys,
                tls);
    }

    /** Takes a new connection, and keeps it. */
    public void serve(Channel channel) {
        serve(channel, _ -> this);
    }

    /** Takes a new connection. While it is a writer it is served where {@code writers} says, given a number of its own. */
    public void serve(Channel channel, IntFunction<SqlServer> writers) {
        FrontendDecoder decoder = new FrontendDecoder();
        channel.pipeline().addLast(decoder, new Handshake(this, writers, decoder, channel));
    }
}
