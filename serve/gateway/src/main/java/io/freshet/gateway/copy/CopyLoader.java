package io.freshet.gateway.copy;

import static io.freshet.gateway.copy.RecordReader.badFormat;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Serial;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.value.Spellings;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a COPY's input into whole rows of a table: typed, with their defaults, and checked for NULLs. */
public final class CopyLoader {
    private static final int MAX_QUOTED_CHARACTERS = 100;

    private final TableDef table;
    private final CopyOptions options;
    private final Bindings bindings;
    private final @Nullable String zone;
    private final List<String> names;
    private final Target[] targets;
    private final RecordReader reader;

    private final RowBuilder row = new RowBuilder();
    private final RowBatch.Builder batch = RowBatch.builder();
    private boolean headerPending;
    private boolean firstRecord = true;
    private long emptyRows;

    /** A column of the table, and the field that fills it, or -1 if its default does. */
    private static final class Target {
        final ColumnDef column;
        final ValueType type;
        final int field;

        @Nullable
        Datum defaultValue;

        Target(ColumnDef column, int field, @Nullable String zone) {
            this.column = column;
            this.type = ValueType.of(column.type().inZone(zone));
            this.field = field;
        }
    }

    /** Starts a load whose fields go to these columns of the table. */
    public CopyLoader(
            TableDef table, List<Integer> columns, CopyOptions options, long nowMicros, @Nullable String zone) {
        this.zone = zone;
        this.table = table;
        this.options = options;
        this.bindings = new Bindings(List.of(), nowMicros);
        this.names = columns.stream().map(i -> table.columns().get(i).name()).toList();
        this.targets = new Target[table.columns().size()];
        Arrays.setAll(targets, i -> new Target(table.columns().get(i), columns.indexOf(i), zone));
        this.reader = RecordReader.of(options, this::accept, this::isRow);
        this.headerPending = options.header() != CopyOptions.Header.NONE;
    }

    /**
     * Reads more of the input, and returns the rows that it completed.
     *
     * @param last whether the input ends here
     * @throws CopyException after which the loader is of no more use
     */
    public RowBatch read(List<byte[]> pieces, boolean last) {
        try {
            for (byte[] piece : pieces) {
                if (options.encoding().equals(UTF_8)) {
                    reader.feed(piece);
                } else {
                    transcode(piece);
                }
            }
            if (last) {
                reader.finish();
            }
            return batch.build();
        } catch (SqlException e) {
            throw new CopyException(e.error(), place());
        }
    }

    /** What comes before a bad byte is read first, so that the error names its line. */
    private void transcode(byte[] piece) {
        ByteBuffer bytes = ByteBuffer.wrap(piece);
        CharBuffer text = CharBuffer.allocate(piece.length);
        boolean failed =
                options.encoding().newDecoder().decode(bytes, text, true).isError();
        reader.feed(text.flip().toString().getBytes(UTF_8));
        if (failed) {
            throw new SqlError(
                            SqlState.UNTRANSLATABLE_CHARACTER,
                            "byte 0x" + HexFormat.of().toHexDigits(bytes.get()) + " is no character in encoding \""
                                    + options.encoding() + "\"",
                            "If the file is in UTF-8, leave out the option ENCODING.")
                    .toException();
        }
    }

    /** How many empty rows were skipped. */
    public long emptyRows() {
        return emptyRows;
    }

    private void accept(Fields fields) {
        if (isLeftover(fields)) {
            emptyRows++;
        } else if (headerPending) {
            headerPending = false;
            firstRecord = false;
            checkHeader(fields);
        } else {
            batch.add(1, toRow(fields));
            firstRecord = false;
        }
    }

    private RowBuilder toRow(Fields fields) {
        checkCount(fields);
        row.clear();
        for (Target target : targets) {
            value(target, fields).addTo(row);
        }
        return row;
    }

    private boolean isRow(Fields fields) {
        try {
            toRow(fields);
            return true;
        } catch (SqlException | CopyException _) {
            return false;
        }
    }

    /** Whether this is an empty row that could not be data: it has too few fields, or its key would be NULL. */
    private boolean isLeftover(Fields fields) {
        if (names.size() < 2 || options.format() == CopyOptions.Format.BINARY) {
            return false;
        }
        if (!fields.isEmptyRow()) {
            return fields.count() == 1
                    && fields.kind(0) == Fields.Kind.BARE
                    && fields.text(0).isBlank();
        }
        int key = targets[table.primaryKey().getFirst()].field;
        return fields.count() != names.size()
                || (key >= 0
                        && fields.kind(key) == Fields.Kind.NULL
                        && !options.forceNotNull().get(key));
    }

    private Datum value(Target target, Fields fields) {
        Datum value = switch (target.field < 0 ? Fields.Kind.DEFAULT : fields.kind(target.field)) {
            case BARE -> parse(target, fields);
            case QUOTED ->
                options.forceNull().get(target.field) && fields.is(target.field, options.nullText())
                        ? Datum.NULL
                        : parse(target, fields);
            case NULL -> options.forceNotNull().get(target.field) ? parse(target, fields) : Datum.NULL;
            case DEFAULT -> {
                if (target.field >= 0 && target.column.defaultValue() == null) {
                    throw new CopyException(
                            new SqlError(
                                    SqlState.BAD_COPY_FILE_FORMAT,
                                    "unexpected default marker in COPY data",
                                    "Column \"" + target.column.name() + "\" has no default value."),
                            place(target));
                }
                yield defaultValue(target);
            }
        };
        if (value.isNull() && target.column.notNull()) {
            String message = "null value in column \"" + target.column.name() + "\" of relation \"" + table.name()
                    + "\" violates not-null constraint";
            throw new CopyException(new SqlError(SqlState.NOT_NULL_VIOLATION, message), place(target));
        }
        return value;
    }

    private Datum parse(Target target, Fields fields) {
        int start = fields.start(target.field);
        int length = fields.length(target.field);
        boolean binary = options.format() == CopyOptions.Format.BINARY;
        try {
            return binary
                    ? target.type.receive(Arrays.copyOfRange(fields.bytes(), start, start + length))
                    : Spellings.read(target.column.type(), target.type, fields.bytes(), start, length);
        } catch (SqlException e) {
            SqlError error = e.error();
            String text = fields.text(target.field);
            if (firstRecord && text.equalsIgnoreCase(target.column.name())) {
                error = new SqlError(
                        error.state(), error.message(), "If this line is a header, add the option HEADER.");
            }
            throw new CopyException(error, place(target) + (binary ? "" : ": \"" + shorten(text) + "\""));
        }
    }

    private Datum defaultValue(Target target) {
        if (target.defaultValue == null) {
            target.defaultValue = target.column.defaultValue() instanceof Expr.Literal next && Serial.isDefault(next)
                    ? next.value()
                    : Evaluator.compile(target.column.defaultOrNull(zone)).value(bindings);
        }
        return target.defaultValue;
    }

    private void checkCount(Fields fields) {
        if (fields.count() == names.size()) {
            return;
        }
        String detail = "The row has " + fields.count() + " of " + names.size() + " fields."
                + (fields.count() == 1 ? " Check the options FORMAT and DELIMITER." : "");
        throw fields.count() < names.size()
                ? badFormat("missing data for column \"" + names.get(fields.count()) + "\"", detail)
                : badFormat(
                        "extra data after last expected column",
                        "The row has " + fields.count() + " fields, for " + names.size() + " columns.");
    }

    /**
     * PostgreSQL ignores a header unless told to match it. One that names these very columns in another order is
     * checked all the same, because going on would put values in the wrong columns.
     */
    private void checkHeader(Fields fields) {
        List<String> header =
                IntStream.range(0, fields.count()).mapToObj(fields::text).toList();
        List<String> found = header.stream().map(CopyLoader::plain).toList();
        List<String> expected = names.stream().map(CopyLoader::plain).toList();
        boolean reordered = found.size() == expected.size() && found.containsAll(expected);
        if (options.header() != CopyOptions.Header.MATCH && !reordered) {
            if (emptyRows > 0) {
                throw badFormat(
                        "the header line is empty, and this line may be the real header or the first row",
                        "Remove the empty lines above it. If it is data, leave out the option HEADER too.");
            }
            return;
        }
        if (found.size() != expected.size()) {
            throw badFormat(
                    "wrong number of fields in header line: found " + found.size() + ", expected " + expected.size());
        }
        for (int i = 0; i < found.size(); i++) {
            if (!found.get(i).equals(expected.get(i))) {
                throw badFormat(
                        "column name mismatch in header line field " + (i + 1) + ": got \"" + shorten(header.get(i))
                                + "\", expected \"" + names.get(i) + "\"",
                        "List the columns in the COPY statement, in the order of the file.");
            }
        }
    }

    private static String plain(String name) {
        return name.strip().toLowerCase(Locale.ROOT);
    }

    private String place() {
        return "COPY " + table.name() + ", line " + reader.line;
    }

    private String place(Target target) {
        return place() + ", column " + target.column.name();
    }

    private static String shorten(String text) {
        return text.length() > MAX_QUOTED_CHARACTERS ? text.substring(0, MAX_QUOTED_CHARACTERS) + "..." : text;
    }
}
