package io.freshet.mysql.table;

import io.freshet.connect.api.Edits;
import io.freshet.connect.api.Keys;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ValueType;
import io.freshet.mysql.server.Packets;
import io.freshet.plan.TableDef;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes one table's rows and keys. It is first told where a row's values are. It is for one thread. */
public final class RowEncoder {
    private static final int NULL = -1;
    private static final int SHORT_BYTES = 64;

    private final TableDef table;

    /** For each of Freshet's columns, its place among MySQL's. */
    private final int[] columns;

    private final Cell[] cells;
    private final Cell[] keyCells;
    private final int[] keyPlaces;

    /** What writes each column's part of a key. Null for text, and for types by which no read finds rows. */
    private final @Nullable ValueType[] forms;

    private final RowBuilder keyValue = new RowBuilder();
    private final int[] starts;
    private final int[] lengths;
    private final RowBuilder row = new RowBuilder();
    private byte[] data = {};

    /** The log's for each column, or null if the values are text. */
    private int @Nullable [] metadata;

    public RowEncoder(Followed followed) {
        this.table = followed.table();
        this.columns = IntStream.range(0, followed.columns().size())
                .filter(column -> followed.columns().get(column).kind() != Column.Kind.LEFT_OUT)
                .toArray();
        this.cells = cellsOf(followed, columns, false);
        this.keyCells = cellsOf(followed, columns, true);
        this.keyPlaces = table.primaryKey().stream().mapToInt(Integer::intValue).toArray();
        this.forms = new @Nullable ValueType[columns.length];
        for (int place : keyPlaces) {
            forms[place] = formOf(table.columns().get(place).type().kind());
        }
        this.starts = new int[followed.columns().size()];
        this.lengths = new int[starts.length];
    }

    private static Cell[] cellsOf(Followed followed, int[] columns, boolean areForKeys) {
        return IntStream.range(0, columns.length)
                .mapToObj(place -> new Cell(
                        followed.columns().get(columns[place]),
                        followed.table().columns().get(place).type(),
                        areForKeys))
                .toArray(Cell[]::new);
    }

    /** Takes a row of a query for the kept columns. */
    public void wrapText(ByteBuffer values) {
        data = Packets.arrayOf(values);
        metadata = null;
        for (int column : columns) {
            lengths[column] = (int) Packets.packed(values);
            starts[column] = values.position();
            values.position(starts[column] + Math.max(0, lengths[column]));
        }
    }

    /** Takes a row of the log, whose values are then {@linkplain #locate located}. */
    public void wrapLogged(byte[] event, int[] itsMetadata) {
        data = event;
        metadata = itsMetadata;
        Arrays.fill(lengths, NULL);
    }

    public void locate(int column, int start, int length) {
        starts[column] = start;
        lengths[column] = length;
    }

    /** Keys that differ in any byte are different ones here. MySQL logs an update for any such change, whatever the collation. */
    public Slice key(RowBuilder out) {
        Keys.start(out, Keys.WHOLE);
        for (int place : keyPlaces) {
            try {
                addToKey(place, out);
            } catch (Unheld e) {
                // No value that is held can be mistaken for this: text has no zero byte.
                out.addBytes(ByteBuffer.allocate(1 + e.stored().length)
                        .put(1, e.stored())
                        .array());
            }
        }
        return Slice.of(out);
    }

    /** A read by key looks under the text of its values: see {@link Keys}. */
    private void addToKey(int place, RowBuilder out) throws Unheld {
        ValueType form = forms[place];
        if (form == null) {
            add(place, keyCells[place], out);
        } else {
            add(place, keyCells[place], keyValue.clear());
            out.addBytes(form.formatUtf8(Datum.decode(keyValue.data(), 0)));
        }
    }

    private static @Nullable ValueType formOf(TypeKind kind) {
        return switch (kind) {
            case INT2, INT4, INT8 -> ValueType.of(SqlType.INT8);
            case NUMERIC, DATE, TIMESTAMP, TIMESTAMPTZ -> ValueType.of(SqlType.of(kind));
            default -> null;
        };
    }

    /** It is valid until the next call. A value that Freshet can't hold fails only the views that read it. */
    public Slice row() {
        row.clear();
        for (int place = 0; place < columns.length; place++) {
            int before = row.length();
            int length = lengths[columns[place]];
            try {
                requireRoom(length != Packets.TOO_LONG && before + length <= Edits.MOST_ROW_BYTES);
                add(place, cells[place], row);
                // A value can grow as it is converted. A short one is kept, since its error would be no shorter.
                requireRoom(row.length() <= Math.max(Edits.MOST_ROW_BYTES, before + SHORT_BYTES));
            } catch (Unheld e) {
                row.truncate(before)
                        .addError(Edits.absence(
                                table, place, e.state(), e.getMessage() + ". Update or delete that row in MySQL"));
            }
        }
        return Slice.of(row);
    }

    private void add(int place, Cell cell, RowBuilder out) throws Unheld {
        int column = columns[place];
        if (lengths[column] == NULL) {
            out.addNull();
        } else if (metadata == null) {
            cell.addText(data, starts[column], lengths[column], out);
        } else {
            cell.addLogged(data, starts[column], lengths[column], metadata[column], out);
        }
    }

    private static void requireRoom(boolean fits) throws Unheld {
        if (!fits) {
            throw Unheld.tooBig(new byte[0]);
        }
    }
}
