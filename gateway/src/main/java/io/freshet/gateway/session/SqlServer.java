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
                        Math.toIntExact(cluster.env().config().get(ClusterSetting.GATEWAY_LOOPS)),
                        SystemCatalog.OBJECTS,
                        cluster.meters(),
                        cluster.env().random()),
                users,
                cancelKeys,
                tls);
    }

    /** Takes a new connection. */
    public void serve(Channel channel) {
        FrontendDecoder decoder = new FrontendDecoder();
        channel.pipeline().addLast(decoder, new Handshake(this, decoder, channel));
    }
}
