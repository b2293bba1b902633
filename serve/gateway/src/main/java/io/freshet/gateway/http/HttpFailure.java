package io.freshet.gateway.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Futures;
import io.netty.handler.codec.http.HttpResponseStatus;

/** An error with its HTTP status. */
final class HttpFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient HttpResponseStatus status;
    private final transient SqlError error;

    HttpFailure(HttpResponseStatus status, SqlState state, String message) {
        this(status, new SqlError(state, message));
    }

    private HttpFailure(HttpResponseStatus status, SqlError error) {
        super(error.message(), null, false, false);
        this.status = status;
        this.error = error;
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
            case INSUFFICIENT_PRIVILEGE -> HttpResponseStatus.FORBIDDEN;
            case SNAPSHOT_TOO_OLD -> HttpResponseStatus.GONE;
            case CANNOT_CONNECT_NOW, QUERY_CANCELED -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            default -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
        };
        return new HttpFailure(status, error);
    }

    HttpResponseStatus status() {
        return status;
    }

    String toJson() {
        ObjectNode json = Json.object().put("code", error.state().code()).put("message", error.message());
        return (error.detail() == null ? json : json.put("detail", error.detail())).toString();
    }
}
