package io.freshet.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.freshet.core.Frontier;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.net.Output;
import io.freshet.gateway.subscribe.Feed;
import io.freshet.gateway.subscribe.FeedRequest;
import io.freshet.gateway.subscribe.FeedWriter;
import io.freshet.gateway.subscribe.Feeds;
import io.freshet.gateway.subscribe.Lag;
import io.freshet.gateway.subscribe.UpdateFormat;
import io.freshet.mirror.Update;
import io.freshet.plan.JsonRows;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A view's updates as server-sent events, one for each frontier. */
final class Events implements UpdateFormat {
    static final String CONTENT_TYPE = "text/event-stream";

    /** The id of the frontier of a view that reads no source. An empty id would tell a client to resume from nowhere. */
    private static final String EMPTY_FRONTIER = "-";

    private final Feed feed;
    private final JsonRows rows;
    private final Object key;
    private boolean cutShort;

    /** The first piece of the present streamed update that has a row, or -1. Such an update is encoded for one reader, in order. */
    private int firstFilled;

    Events(Feed feed) {
        this.feed = feed;
        this.rows = new JsonRows(feed.columns());
        this.key = feed.keyOf(feed.columns().equals(feed.view().columns()) ? CONTENT_TYPE : feed.columns());
    }

    /** The frontier that an event's id stands for, or null for no id. */
    static @Nullable Frontier frontierOf(String id) {
        return id.isBlank() ? null : id.equals(EMPTY_FRONTIER) ? Frontier.EMPTY : Frontier.parse(id);
    }

    private static String id(Frontier frontier) {
        return frontier.equals(Frontier.EMPTY) ? EMPTY_FRONTIER : frontier.toString();
    }

    @Override
    public Object key() {
        return key;
    }

    @Override
    public byte[] encode(Update update, int piece) {
        StringBuilder text = new StringBuilder();
        Frontier frontier = feed.frontierOf(update);
        if (piece == 0) {
            Json.openArray(
                    "changes",
                    Json.open(frontier, text.append("id: ").append(id(frontier)).append("\ndata: ")));
        }
        int start = text.length();
        if (piece < update.changes().size()) {
            RowReader row = new RowReader();
            RowBatch batch = update.changes().get(piece);
            firstFilled = piece == 0 ? -1 : firstFilled;
            firstFilled = firstFilled < 0 && !batch.isEmpty() ? piece : firstFilled;
            boolean opens = piece == (update.isStreamed() ? firstFilled : 0);
            for (RowBatch.Cursor change = batch.cursor(); change.next(); ) {
                text.append(opens && text.length() == start ? "" : ",");
                text.append("{\"diff\":").append(change.diff()).append(",\"row\":");
                rows.append(row.wrap(change), text).append('}');
            }
        }
        joinLines(text, start);
        if (piece == UpdateFormat.pieces(update) - 1) {
            text.append("]}\n\n");
        }
        return text.toString().getBytes(UTF_8);
    }

    /** A json value keeps its own white space, in which a line break would end the event's data. */
    static void joinLines(StringBuilder text, int start) {
        for (int i = start; i < text.length(); i++) {
            if (text.charAt(i) == '\n' || text.charAt(i) == '\r') {
                text.setCharAt(i, ' ');
            }
        }
    }

    @Override
    public void onCutShort() {
        cutShort = true;
    }

    /** Whether the stream stands inside an event. Any blank line would then pass it off as whole, with its id. */
    @Override
    public boolean isCutShort() {
        return cutShort;
    }

    /** Opens a feed whose notices go to the response, once that has begun. */
    static CompletableFuture<Feed> open(Job job, Exchange exchange, Feeds feeds, Visitor visitor, FeedRequest request) {
        return feeds.open(job, visitor.user(), visitor.login(), request, lag -> {
            if (exchange.hasBegun()) {
                exchange.body().write(lag(lag));
                exchange.body().flush();
            }
        });
    }

    /** Fills a response that has begun with a feed's events, and at last with its error. */
    static CompletableFuture<Done> stream(Job job, Exchange exchange, Output body, Feed feed, UpdateFormat format) {
        exchange.flushHeaders();
        return FeedWriter.stream(job, feed, format, body).exceptionallyCompose(failure -> {
            if (format.isCutShort()) {
                return exchange.fail(HttpFailure.of(failure));
            }
            body.write(error(HttpFailure.of(failure)));
            return exchange.end();
        });
    }

    private static byte[] lag(Lag lag) {
        ObjectNode data = Json.object().put("lag_ms", lag.millis()).put("waiting_for", lag.waitingFor());
        if (lag.isLowerBound()) {
            data.put("at_least", true);
        }
        if (lag.isCutOff()) {
            data.put("cut_off", true);
        }
        return named("lag", data.toString());
    }

    private static byte[] error(HttpFailure failure) {
        return named("error", failure.toJson());
    }

    private static byte[] named(String event, String data) {
        return ("event: " + event + "\ndata: " + data + "\n\n").getBytes(UTF_8);
    }
}
