package io.freshet.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Moment;
import io.freshet.core.row.Effort;
import io.freshet.expr.value.JsonText;
import io.freshet.gateway.live.Answer;
import io.freshet.gateway.live.Edit;
import io.freshet.gateway.live.PageTurn;
import io.freshet.gateway.subscribe.Feed;
import io.freshet.gateway.subscribe.UpdateFormat;
import io.freshet.mirror.Update;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The turns of a connection's live queries as server-sent events. What a query contributes to a small turn is encoded once for all who watch it.
 * A big turn is encoded a piece at a time, as its client takes it.
 */
final class PageEvents implements UpdateFormat {
    /** Bigger answers are compared off the loop. */
    private static final long LIGHT_BYTES = 256 << 10;

    private static final byte[] COMMA = {','};
    private static final byte[] END = "}}\n\n".getBytes(UTF_8);

    private final Feed feed;
    private final ToLongFunction<Moment> lagMillis;
    private final List<Part> parts;
    private boolean cutShort;

    /** The pieces of the big turn that is being written. */
    private List<Supplier<byte[]>> pieces = List.of();

    /** A query under its name. */
    static final class Part {
        private final String name;
        private final byte[] label;
        private final PageForm form;

        Part(String name, PageForm form) {
            StringBuilder text = new StringBuilder();
            JsonText.appendString(name, text);
            this.name = name;
            this.label = text.append(':').toString().getBytes(UTF_8);
            this.form = form;
        }
    }

    PageEvents(Feed feed, ToLongFunction<Moment> lagMillis, List<Part> parts) {
        this.feed = feed;
        this.lagMillis = lagMillis;
        this.parts = parts;
    }

    @Override
    public Object key() {
        return this;
    }

    @Override
    public boolean isHeavy(Update update) {
        return update instanceof PageTurn turn && turn.changedBytes() > LIGHT_BYTES;
    }

    @Override
    public byte[] encode(Update update, int piece) {
        if (!isHeavy(update)) {
            ByteArrayOutputStream out = new ByteArrayOutputStream(512);
            write(update, true, each -> out.writeBytes(each.get()));
            return out.toByteArray();
        }
        if (piece == 0) {
            Effort.spend(((PageTurn) update).changedBytes());
            List<Supplier<byte[]>> all = new ArrayList<>();
            write(update, false, all::add);
            pieces = all;
        }
        return pieces.get(piece).get();
    }

    @Override
    public boolean endsWith(Update update, int piece) {
        boolean isLast = piece >= pieces.size() - 1;
        if (isLast) {
            pieces = List.of();
        }
        return isLast;
    }

    private void write(Update update, boolean isShared, Consumer<Supplier<byte[]>> out) {
        out.accept(() -> Json.open(feed.frontierOf(update), new StringBuilder("data: "))
                .append(",\"lag_ms\":")
                .append(lagMillis.applyAsLong(update.moment()))
                .append(update instanceof PageTurn turn && turn.isWhole() ? ",\"whole\":true" : "")
                .append(",\"changes\":{")
                .toString()
                .getBytes(UTF_8));
        boolean isFirst = true;
        for (int query = 0; update instanceof PageTurn turn && query < parts.size(); query++) {
            Part part = parts.get(query);
            Edit edit = turn.edit(query);
            Answer answer = turn.answer(query);
            if (edit == null || edit.isEmpty()) {
                continue;
            }
            if (!isFirst) {
                out.accept(() -> COMMA);
            }
            isFirst = false;
            out.accept(() -> part.label);
            if (isShared) {
                out.accept(() -> edit.encoding(part.form, () -> bytesOf(part.form.stretches(part.name, edit, answer))));
            } else {
                part.form.stretches(part.name, edit, answer).forEach(each -> out.accept(() -> bytesOf(List.of(each))));
            }
        }
        out.accept(() -> END);
    }

    private static byte[] bytesOf(List<Consumer<StringBuilder>> stretches) {
        StringBuilder text = new StringBuilder();
        stretches.forEach(stretch -> stretch.accept(text));
        Events.joinLines(text, 0);
        return text.toString().getBytes(UTF_8);
    }

    @Override
    public void onCutShort() {
        cutShort = true;
    }

    @Override
    public boolean isCutShort() {
        return cutShort;
    }
}
