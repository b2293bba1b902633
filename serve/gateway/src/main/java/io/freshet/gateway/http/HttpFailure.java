package io.freshet.gateway.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Futures;
import io.freshet.mirror.contents.ErrorRows;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An error with its HTTP status. */
final class HttpFailure extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final Set<String> QUERY_CLASSES = Set.of("0A", "21", "22", "3F", "42", "54");

    private final transient HttpResponseStatus status;
    private final transient SqlError error;

    /** The name of the live query that is at fault, if one is. */
    private final @Nullable String query;

    HttpFailure(HttpResponseStatus status, SqlState state, String message) {
        this(status, new SqlError(state, message));
    }

    private HttpFailure(HttpResponseStatus status, SqlError error) {
        this(status, error, null);
    }

    private HttpFailure(HttpResponseStatus status, SqlError error, @Nullable String query) {
        super(error.message(), null, false, false);
        this.status = status;
        this.error = error;
        this.query = query;
    }

    static HttpFailure noSuchPage() {
        return new HttpFailure(HttpResponseStatus.NOT_FOUND, SqlState.UNDEFINED_OBJECT, "there is no such page");
    }

    static HttpFailure of(Throwable failure) {
        if (Futures.cause(failure) instanceof HttpFailure known) {
            return known;
        }
        SqlError error = Futures.toError(failure);
        HttpResponseStatus status = switch (error.state()) {
            case UNDEFINED_TABLE -> HttpResponseStatus.NOT_FOUND;
            case UNDEFINED_COLUMN -> HttpResponseStatus.BAD_REQUEST;
            case INVALID_AUTHORIZATION_SPECIFICATION -> HttpResponseStatus.UNAUTHORIZED;
            case INSUFFICIENT_PRIVILEGE -> HttpResponseStatus.FORBIDDEN;
            case SNAPSHOT_TOO_OLD -> HttpResponseStatus.GONE;
            case CANNOT_CONNECT_NOW, QUERY_CANCELED -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            default -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
        };
        return new HttpFailure(status, error);
    }

    /** The same where the client has written the query, so that what is wrong with that is its own fault. */
    static HttpFailure ofQuery(Throwable failure, Map<SqlError, String> culprits) {
        HttpFailure found = of(failure);
        boolean isOfQuery = found.status.equals(HttpResponseStatus.INTERNAL_SERVER_ERROR)
                && !ErrorRows.DETAIL.equals(found.error.detail())
                && QUERY_CLASSES.contains(found.error.state().code().substring(0, 2));
        return new HttpFailure(
                isOfQuery ? HttpResponseStatus.BAD_REQUEST : found.status, found.error, culprits.get(found.error));
    }

    SqlError error() {
        return error;
    }

    HttpResponseStatus status() {
        return status;
    }

    String toJson() {
        ObjectNode json = Json.object().put("code", error.state().code()).put("message", error.message());
        if (query != null) {
            json.put("query", query);
        }
        return (error.detail() == null ? json : json.put("detail", error.detail())).toString();
    }
}
