package io.freshet.gateway.wire;

import io.freshet.core.SqlException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message from a client. */
public sealed interface Frontend {
    /** A message that is sent only before the client is authenticated. */
    sealed interface Greeting extends Frontend {}

    /** A message that is sent only after the client is authenticated. */
    sealed interface Request extends Frontend {}

    /** A step of the extended protocol. After an error, these are skipped up to the next {@link Sync}. */
    sealed interface Extended extends Request {}

    /** Asks for TLS. */
    record SslRequest() implements Greeting {}

    /** Asks for GSSAPI encryption. */
    record GssRequest() implements Greeting {}

    /** Asks, on a connection of its own, to cancel what another session is running. */
    record CancelRequest(int processId, int secret) implements Greeting {}

    /** Opens a session, with the user, the database and any settings. */
    record Startup(int minorVersion, Map<String, String> parameters) implements Greeting {}

    /** A step of SASL authentication. Its layout depends on the step. */
    record SaslResponse(byte[] body) implements Greeting {}

    /** Any number of statements, in the simple protocol. */
    record Query(String sql) implements Request {}

    /** Prepares a statement. A type of 0 is left to the server. */
    record Parse(String statement, String sql, int[] parameterTypes) implements Extended {}

    /** Makes a portal from a statement and its parameters' values. */
    record Bind(
            String portal, String statement, Formats parameterFormats, List<byte @Nullable []> values, Formats results)
            implements Extended {}

    /** Asks for the parameters and columns of a statement, or the columns of a portal. */
    record Describe(Target target, String name) implements Extended {}

    /** Runs a portal for up to {@code maxRows} rows, or to its end if that is 0. */
    record Execute(String portal, int maxRows) implements Extended {}

    /** Forgets a statement or a portal. */
    record Close(Target target, String name) implements Extended {}

    /** Asks for the output so far. */
    record Flush() implements Extended {}

    /** Ends a run of extended-protocol messages, and the implicit transaction around them. */
    record Sync() implements Request {}

    /** Some of a COPY's input. A long message arrives as several of these. */
    record CopyData(byte[] bytes) implements Request {}

    /** Ends a COPY's input. */
    record CopyDone() implements Request {}

    /** Gives up a COPY. */
    record CopyFail(String reason) implements Request {}

    /** Ends the session. */
    record Terminate() implements Request {}

    /**
     * A well-framed message whose contents were refused. The session goes on.
     *
     * @param simple whether the client waits for ReadyForQuery without sending Sync
     */
    record Refused(boolean simple, SqlException error) implements Request {}

    /** Input after which the next message can't be found. Nothing follows it. */
    record Garbled(SqlException error) implements Greeting, Request {}

    /** What {@link Describe} and {@link Close} name. */
    enum Target {
        STATEMENT,
        PORTAL
    }
}
