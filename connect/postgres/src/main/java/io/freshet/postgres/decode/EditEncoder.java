package io.freshet.postgres.decode;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.connect.api.ChunkRows;
import io.freshet.connect.api.Edits;
import io.freshet.connect.api.Keys;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Makes the edits of one table from rows whose fields have given names. */
public final class EditEncoder {

    private static final int NOT_SENT = -1;
    private static final int DIGEST_BYTES = 16;

    private final TableDef table;
    private final long tag;
    private final int fieldCount;
    private final int[] fieldOfPlace;
    private final int[] keyPlaces;
    /** Without their modifiers, which the server has applied, and may have widened since. */
    private final ValueType[] types;

    /** For the columns that hold enums, whose labels are stored as text. */
    private final @Nullable ValueType[] labelChecks;

    /** For the columns that name objects of the catalog, whether a value names one that can be renamed. */
    private final List<@Nullable Predicate<String>> renamable = new ArrayList<>();

    private final MessageDigest sha = sha256();
    private final RowBuilder row = new RowBuilder();
    private final RowBuilder key = new RowBuilder();
    private final RowBuilder oldKey = new RowBuilder();
    private final Fields line = new Fields();
    private final int[] widestValues;
    private long widestRow;
    private int widestUnsent;
    private boolean surprised;

    /** @param tag see {@link Keys} */
    EditEncoder(TableDef table, List<String> fieldNames, long tag, List<String> keyNames) {
        this.tag = tag;
        this.table = table;
        this.fieldCount = fieldNames.size();
        this.widestValues = new int[table.columns().size()];
        this.fieldOfPlace = table.columns().stream()
                .mapToInt(column -> fieldNames.indexOf(column.name()))
                .toArray();
        this.keyPlaces = keyNames.stream()
                .mapToInt(name -> ColumnDef.indexOf(table.columns(), name))
                .toArray();
        this.types = table.types().stream()
                .map(type -> ValueType.of(type.storedAs().withoutModifier()))
                .toArray(ValueType[]::new);
        table.types().forEach(type -> renamable.add(ObjectNames.renamableIn(type)));
        this.labelChecks = table.types().stream()
                .map(type -> type.scalar().kind() == TypeKind.ENUM ? ValueType.of(type) : null)
                .toArray(ValueType[]::new);
    }

    /** Adds the row of one line of COPY's text format, which is spoilt. */
    public void addLine(byte[] copied, ChunkRows rows) {
        if (fits(line.readLine(copied))) {
            Slice encoded = encode(line, line);
            rows.add(keyOf(line, line, key), encoded);
        }
    }

    /** The size of a row with the biggest value so far in each column, which updates may have put together. */
    int widestRow() {
        return (int) Math.min(widestRow + widestUnsent, Edits.MOST_ROW_BYTES);
    }

    /** A row may be given values of this size that the stream has not sent. */
    void expectUnsent(int bytes) {
        widestUnsent = Math.max(widestUnsent, bytes);
    }

    /** The places of the columns that an update has left alone, and not sent. */
    BitSet unchangedPlaces(Fields fields) {
        BitSet places = new BitSet();
        for (int place = 0; place < fieldOfPlace.length && fields.count() == fieldCount; place++) {
            places.set(
                    place, fieldOfPlace[place] != NOT_SENT && fields.length(fieldOfPlace[place]) == Fields.UNCHANGED);
        }
        return places;
    }

    /** Whether a row since the last call could not have come from the table as it is described. */
    boolean wasSurprised() {
        boolean was = surprised;
        surprised = false;
        return was;
    }

    /** Null unless the table has a key, and all of it was sent. */
    @Nullable
    RowKey rowKey(Fields fields) {
        StringJoiner packed = new StringJoiner(RowKey.SEPARATOR);
        for (int place : keyPlaces) {
            int field = fieldOfPlace[place];
            if (fields.count() != fieldCount || fields.length(field) < 0) {
                return null;
            }
            packed.add(new String(fields.data(), fields.offset(field), fields.length(field), ISO_8859_1));
        }
        return table.primaryKey().isEmpty() ? null : new RowKey(table.id(), packed.toString());
    }

    void insert(Fields fields, RowBuilder out) {
        if (fits(fields)) {
            Slice encoded = encode(fields, fields);
            Edits.insert(out, table.id(), keyOf(fields, fields, key), encoded);
        }
    }

    /** @param old has the key's old values or the whole old row, if the server sent them */
    void update(@Nullable Fields old, Fields fields, RowBuilder out) {
        surprised |= old == null && keyPlaces.length == 0;
        if (fits(fields)) {
            Fields before = old == null ? fields : old;
            Slice previous = old == null ? null : oldKeyOf(old);
            Slice encoded = encode(fields, before);
            Slice next = keyOf(fields, before, key);
            Edits.update(out, table.id(), previous == null ? next : previous, next, encoded);
        }
    }

    void delete(Fields old, RowBuilder out) {
        if (fits(old)) {
            Edits.delete(out, table.id(), oldKeyOf(old));
        }
    }

    private boolean fits(Fields fields) {
        surprised |= fields.count() != fieldCount;
        return fields.count() == fieldCount;
    }

    private Slice oldKeyOf(Fields old) {
        if (keyPlaces.length == 0) {
            encode(old, old);
        }
        return keyOf(old, old, oldKey);
    }

    /**
     * The server sends an old key whenever its bytes change, so its text tells rows apart whatever their types and
     * collations, and even if Freshet can't read it. With no key, the row that was last encoded stands for one.
     */
    private Slice keyOf(Fields fields, Fields old, RowBuilder out) {
        Keys.start(out, tag);
        if (keyPlaces.length == 0) {
            sha.update(row.data(), 0, row.length());
            out.addBytes(sha.digest(), 0, DIGEST_BYTES);
        }
        for (int place : keyPlaces) {
            int field = fieldOfPlace[place];
            // A key that is kept out of line is sent with the old row, changed or not.
            Fields from = fields.length(field) == Fields.UNCHANGED ? old : fields;
            surprised |= from.length(field) < 0;
            out.addBytes(from.data(), from.offset(field), Math.max(0, from.length(field)));
        }
        return Slice.of(out);
    }

    private Slice encode(Fields fields, Fields old) {
        row.clear();
        for (int place = 0; place < types.length; place++) {
            int field = fieldOfPlace[place];
            int start = row.length();
            if (field == NOT_SENT) {
                table.backfillOf(place).addTo(row);
            } else {
                add(keyPlaces.length == 0 && fields.length(field) == Fields.UNCHANGED ? old : fields, field, place);
            }
            int growth = row.length() - start - widestValues[place];
            if (growth > 0) {
                widestValues[place] += growth;
                widestRow += growth;
            }
        }
        return Slice.of(row);
    }

    private void add(Fields fields, int field, int place) {
        switch (fields.length(field)) {
            case Fields.NULL -> row.addNull();
            case Fields.UNCHANGED -> Edits.addUnchanged(row);
            case Fields.TOO_LONG -> refuseLength(place, 0);
            default -> parse(fields, field, place);
        }
    }

    /** A value that Freshet's type can't hold, such as an array of arrays, fails only the views that read it. */
    private void parse(Fields fields, int field, int place) {
        try {
            Datum value = types[place].parse(fields.data(), fields.offset(field), fields.length(field));
            checkLabels(fields, field, place);
            Predicate<String> names = renamable.get(place);
            if (names != null
                    && names.test(new String(fields.data(), fields.offset(field), fields.length(field), UTF_8))) {
                refuse(
                        place,
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "names an object which can be renamed with no change to the row, unlike an oid or text");
            } else if (value instanceof Datum.Bytes && row.length() + value.bytes().length > Edits.MOST_ROW_BYTES) {
                refuseLength(place, value.bytes().length);
            } else {
                value.addTo(row);
            }
        } catch (SqlException e) {
            if (e.state() == SqlState.CHARACTER_NOT_IN_REPERTOIRE) {
                refuse(place, e.state(), "is not valid UTF-8");
            } else {
                refuse(
                        place,
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "can't be mapped to " + table.columns().get(place).type());
            }
        }
    }

    /** A label that was added and then renamed leaves no other trace. */
    private void checkLabels(Fields fields, int field, int place) {
        ValueType check = labelChecks[place];
        try {
            if (check != null) {
                check.parse(fields.data(), fields.offset(field), fields.length(field));
            }
        } catch (SqlException e) {
            surprised = true;
        }
    }

    private void refuseLength(int place, int bytes) {
        row.addError(Edits.refusalOfLength(table, place, bytes));
    }

    private void refuse(int place, SqlState state, String reason) {
        row.addError(Edits.refusal(table, place, state, reason));
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
