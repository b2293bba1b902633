package io.freshet.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.Slice;
import io.freshet.expr.value.JsonText;
import io.freshet.gateway.live.Answer;
import io.freshet.gateway.live.Edit;
import io.freshet.gateway.live.PageTurn;
import io.freshet.gateway.live.SortedRow;
import io.freshet.gateway.subscribe.Feed;
import io.freshet.gateway.subscribe.UpdateFormat;
import io.freshet.mirror.Update;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.JsonRows;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** The turns of a connection's live queries as server-sent events. What a query contributes is encoded once for all who watch it. */
final class PageEvents implements UpdateFormat {
    /** Bigger answers are compared and encoded off the loop. */
    private static final long LIGHT_BYTES = 256 << 10;

    private final Feed feed;
    private final ToLongFunction<Moment> lagMillis;
    private final List<Part> parts;
    private boolean cutShort;

    /** A query under its name. */
    static final class Part {
        private final String name;
        private final byte[] label;
        private final Form form;

        Part(String name, Form form) {
            StringBuilder text = new StringBuilder();
            JsonText.appendString(name, text);
            this.name = name;
            this.label = text.append(':').toString().getBytes(UTF_8);
            this.form = form;
        }
    }

    /** How one query's rows are written. It has no state. */
    static final class Form {
        private final List<ColumnDef> columns;
        private final int[] key;
        private final JsonRows rows;
        private final JsonRows keys;

        /** @throws SqlException if a column of the key is not there, or two columns have one name */
        Form(List<ColumnDef> columns, List<String> keyNames) {
            Set<String> names = new HashSet<>();
            for (ColumnDef column : columns) {
                if (!names.add(column.name())) {
                    throw new SqlException(
                            SqlState.DUPLICATE_COLUMN, "column \"" + column.name() + "\" is given twice");
                }
            }
            for (String name : keyNames) {
                if (!names.remove(name)) {
                    throw new SqlException(
                            SqlState.UNDEFINED_COLUMN,
                            "column \"" + name + "\" of the key is not one of the query's, or is named twice");
                }
            }
            this.columns = columns;
            this.key = keyNames.stream()
                    .mapToInt(name -> ColumnDef.indexOf(columns, name))
                    .toArray();
            this.rows = new JsonRows(columns);
            this.keys = new JsonRows(Arrays.stream(key).mapToObj(columns::get).toList());
        }

        private byte[] encode(String name, Edit edit, Answer answer) {
            RowReader reader = new RowReader();
            StringBuilder text = new StringBuilder("{");
            if (key.length == 0) {
                list("remove", edit.removed(), text, gone -> text.append(gone.place()));
            } else {
                Set<Slice> put = keysOfAdded(name, edit, answer);
                List<Edit.Placed> deleted = edit.removed().stream()
                        .filter(gone -> !put.contains(keyOf(gone.row(), reader)))
                        .toList();
                list(
                        "delete",
                        deleted,
                        text,
                        gone -> keys.append(
                                reader.wrap(keyOf(gone.row(), reader).data()), text));
            }
            list(
                    "put",
                    edit.added(),
                    text.append(','),
                    added -> rows.append(added.row().readWith(reader), text));
            list("at", edit.added(), text.append(','), added -> text.append(added.place()));
            Events.joinLines(text, 0);
            return text.append('}').toString().getBytes(UTF_8);
        }

        private Set<Slice> keysOfAdded(String name, Edit edit, Answer answer) {
            RowReader reader = new RowReader();
            Set<Slice> put = new HashSet<>();
            edit.added().forEach(added -> put.add(keyOf(added.row(), reader)));
            if (!put.isEmpty()
                    && answer.rows().stream()
                                    .filter(row -> put.contains(keyOf(row, reader)))
                                    .count()
                            > put.size()) {
                throw new SqlException(
                        SqlState.CARDINALITY_VIOLATION, "two rows of query \"" + name + "\" have the same key");
            }
            return put;
        }

        private Slice keyOf(SortedRow row, RowReader reader) {
            return Slice.of(row.readWith(reader).project(key, new RowBuilder()).toBytes());
        }

        private static void list(
                String field, List<Edit.Placed> rows, StringBuilder text, Consumer<Edit.Placed> element) {
            text.append('"').append(field).append("\":[");
            for (int i = 0; i < rows.size(); i++) {
                text.append(i == 0 ? "" : ",");
                element.accept(rows.get(i));
            }
            text.append(']');
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Form that && Arrays.equals(key, that.key) && columns.equals(that.columns);
        }

        @Override
        public int hashCode() {
            return columns.hashCode();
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
        ByteArrayOutputStream out = new ByteArrayOutputStream(512);
        out.writeBytes(Json.open(feed.frontierOf(update), new StringBuilder("data: "))
                .append(",\"lag_ms\":")
                .append(lagMillis.applyAsLong(update.moment()))
                .append(update instanceof PageTurn turn && turn.isWhole() ? ",\"whole\":true" : "")
                .append(",\"changes\":{")
                .toString()
                .getBytes(UTF_8));
        int start = out.size();
        for (int query = 0; update instanceof PageTurn turn && query < parts.size(); query++) {
            Part part = parts.get(query);
            Edit edit = turn.edit(query);
            Answer answer = turn.answer(query);
            if (edit != null && !edit.isEmpty()) {
                if (out.size() > start) {
                    out.write(',');
                }
                out.writeBytes(part.label);
                out.writeBytes(edit.encoding(part.form, () -> part.form.encode(part.name, edit, answer)));
            }
        }
        out.writeBytes("}}\n\n".getBytes(UTF_8));
        return out.toByteArray();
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
