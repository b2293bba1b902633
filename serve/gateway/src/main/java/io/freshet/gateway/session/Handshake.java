package io.freshet.gateway.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.ScramExchange;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.auth.Users;
import io.freshet.gateway.net.ClientTls;
import io.freshet.gateway.net.Fallbacks;
import io.freshet.gateway.net.Output;
import io.freshet.gateway.settings.Setting;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.settings.StartupOptions;
import io.freshet.gateway.system.Caller;
import io.freshet.gateway.wire.Backend;
import io.freshet.gateway.wire.Frontend;
import io.freshet.gateway.wire.FrontendDecoder;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.NodeSpec;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Takes a connection from its first byte through authentication, and then hands it to a {@link Connection}. */
final class Handshake extends SimpleChannelInboundHandler<Frontend.Greeting> {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(5);
    private static final String PROTOCOL_OPTION = "_pq_.";

    private final SqlServer server;
    private final SqlServer.Places places;
    private final FrontendDecoder decoder;
    private final Channel channel;
    private final Output output;
    private final Timer deadline;

    private Map<String, String> parameters = Map.of();
    private String user = "";
    private Users.@Nullable Account account;
    private @Nullable ScramExchange exchange;
    private int encryptionRequests;
    private boolean encrypted;
    private boolean finished;

    Handshake(SqlServer server, SqlServer.Places places, FrontendDecoder decoder, Channel channel) {
        this.server = server;
        this.places = places;
        this.decoder = decoder;
        this.channel = channel;
        this.output = new Output(channel);
        // Past the limit a client gets only the time that it takes to be told so.
        this.deadline = server.cluster()
                .env()
                .schedule(server.cluster().isOverConnectionLimit() ? REFUSAL_TIMEOUT : TIMEOUT, output::close);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frontend.Greeting message) {
        if (finished) {
            return;
        }
        try {
            switch (message) {
                case Frontend.SslRequest _ -> negotiateEncryption(server.tls().orElse(null));
                case Frontend.GssRequest _ -> negotiateEncryption(null);
                case Frontend.CancelRequest(int processId, int secret) -> cancel(processId, secret);
                case Frontend.Startup startup -> start(startup);
                case Frontend.SaslResponse(byte[] body) -> authenticate(body);
                case Frontend.Garbled(SqlException error) -> throw error;
            }
            output.flush();
        } catch (RuntimeException e) {
            refuse(Futures.toError(e));
        }
    }

    /** Clients take the close to mean that their session's next statement is safe. */
    private void cancel(int processId, int secret) {
        finished = true;
        server.directory()
                .cancel(processId, secret, () -> server.cluster().env().execute(output::close));
    }

    private void negotiateEncryption(@Nullable ClientTls tls) {
        if (++encryptionRequests > 2 || encrypted) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "encryption was asked for too often");
        }
        // These would be taken for part of the encrypted session, though anyone could have put them there.
        if (tls != null && decoder.hasBufferedInput()) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "received unencrypted data after SSL request");
        }
        output.buffer().writeByte(tls == null ? 'N' : 'S');
        if (tls != null) {
            output.flush();
            tls.start(channel);
            encrypted = true;
        }
    }

    private void start(Frontend.Startup startup) {
        if (server.tls().isPresent() && !encrypted) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "this gateway takes connections only over TLS");
        }
        parameters = startup.parameters();
        user = parameters.getOrDefault("user", "");
        if (user.isEmpty()) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "no user name specified in startup packet");
        }
        if (server.cluster().isOverConnectionLimit()) {
            throw new SqlException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already");
        }
        List<String> extensions = parameters.keySet().stream()
                .filter(name -> name.startsWith(PROTOCOL_OPTION))
                .toList();
        if (startup.minorVersion() > 0 || !extensions.isEmpty()) {
            Backend.negotiateProtocol(output.buffer(), extensions);
        }
        var _ = server.users()
                .find(server.cluster(), new Job(server.cluster().env()), user)
                .thenAccept(found -> {
                    account = found;
                    Backend.offerSasl(
                            output.buffer(),
                            ScramExchange.mechanisms(channelBinding().isPresent()));
                    output.flush();
                })
                .exceptionally(failure -> {
                    refuse(Futures.toError(failure));
                    return null;
                });
    }

    private void authenticate(byte[] response) {
        if (account == null) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "a SASL response came before the request for it");
        }
        if (exchange == null) {
            exchange = startExchange(account, response);
            Backend.continueSasl(output.buffer(), exchange.challenge());
            return;
        }
        String outcome = exchange.finish(new String(response, UTF_8)).orElse(null);
        if (outcome == null) {
            server.users().logFailure(account, channel.remoteAddress());
            throw new SqlException(
                    SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + user + "\"");
        }
        // The client may have taken its time.
        server.users().checkUnchanged(server.cluster().catalog(), account);
        Backend.authenticated(output.buffer(), outcome);
        Connection connection =
                new Connection(server, places, channel, output, account.user(), settings(account.user()));
        deadline.cancel();
        decoder.authenticated();
        channel.pipeline().replace(this, "session", connection);
        connection.start();
    }

    /** The first response is the mechanism's name, then a length, and then the mechanism's own message. */
    private ScramExchange startExchange(Users.Account claimed, byte[] body) {
        int nameLength = new String(body, ISO_8859_1).indexOf(0);
        int start = nameLength + 1 + Integer.BYTES;
        if (nameLength < 0 || start > body.length) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid SASL initial response");
        }
        return server.users()
                .startExchange(
                        claimed,
                        channelBinding().orElse(null),
                        new String(body, 0, nameLength, UTF_8),
                        new String(body, start, body.length - start, UTF_8));
    }

    private Optional<byte[]> channelBinding() {
        return server.tls().flatMap(ClientTls::channelBinding);
    }

    private Settings settings(User client) {
        String database = parameters.getOrDefault("database", "");
        if (!database.isEmpty() && !database.equals(Caller.DATABASE)) {
            throw new SqlException(
                    SqlState.INVALID_CATALOG_NAME,
                    "database \"" + database + "\" does not exist: the only one is \"" + Caller.DATABASE + "\"");
        }
        if (!parameters.getOrDefault("replication", "false").matches("false|off|no|0")) {
            throw SqlException.unsupported("a replication connection");
        }
        Map<String, String> requested =
                new LinkedHashMap<>(StartupOptions.parse(parameters.getOrDefault("options", "")));
        requested.putAll(parameters);
        requested.keySet().removeAll(List.of("user", "database", "replication", "options"));
        requested.keySet().removeIf(name -> name.startsWith(PROTOCOL_OPTION));
        Settings settings = client.settings(requested, server.cluster()::catalog);
        settings.record(Setting.SESSION_AUTHORIZATION, user);
        Env env = server.cluster().env();
        settings.record(Setting.GATEWAYS, Fallbacks.of(env.config(), env.self(), NodeSpec::sqlPort, env.random()));
        settings.record(Setting.MAX_CONNECTIONS, Long.toString(server.cluster().maxConnections()));
        settings.record(
                Setting.IS_SUPERUSER, client.isSuperuser(server.cluster().catalog()) ? "on" : "off");
        return settings;
    }

    private void refuse(SqlError error) {
        finished = true;
        Backend.report(output.buffer(), Backend.Severity.FATAL, error, null);
        output.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        deadline.cancel();
    }
}
