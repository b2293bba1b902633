package io.freshet.expr.value;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** One-dimensional arrays. They sort element by element, with NULL above any value. */
record ArrayType(ValueType element, int elementOid) implements ValueType {
    /** What stands between elements. */
    private record Separator(String text, Pattern element, Pattern needsQuotes) {
        Separator(String text) {
            this(
                    text,
                    Pattern.compile(ELEMENT.replace(",", text), Pattern.COMMENTS | Pattern.DOTALL),
                    Pattern.compile(NEEDS_QUOTES.replace(",", text)));
        }
    }

    private static final String ELEMENT = """
            \\s*+ (?: "(?<quoted>(?:[^"\\\\]|\\\\.)*+)" | (?<bare>(?:\\s*+(?:[^"\\\\{},\\s]|\\\\.))++) )
            \\s*+ (?: , | (?<last>}\\s*+\\z) )
            """;
    private static final Pattern START =
            Pattern.compile("\\s*+(?:\\[(?:1:)?(?<length>[1-9]\\d*+)]\\s*+=\\s*+)?+\\{(?<last>\\s*+}\\s*+\\z)?");
    private static final Pattern OTHER_SHAPE = Pattern.compile("\\s*+(\\{\\s*+\\{|\\[(?!1:)-?\\d++:)");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);
    private static final String NEEDS_QUOTES = "[\\s{},\"\\\\]|\\A(?i:null)?\\z";
    private static final Separator COMMA = new Separator(",");
    private static final Separator SEMICOLON = new Separator(";");
    private static final int NULL_LENGTH = -1;

    /** From here on a type's OID may differ between databases, so PostgreSQL takes no other one for a mistake. */
    private static final int FIRST_UNSTABLE_OID = 10_000;

    @Override
    public Datum parse(String text) {
        List<Datum> elements = new ArrayList<>();
        Matcher match = START.matcher(text);
        boolean matched = match.lookingAt();
        String length = matched ? match.group("length") : null;
        while (matched && match.group("last") == null) {
            int end = match.end();
            matched = match.usePattern(separator().element)
                    .region(end, text.length())
                    .lookingAt();
            if (matched) {
                elements.add(parseElement(match));
            }
        }
        if (!matched || (length != null && !length.equals(Integer.toString(elements.size())))) {
            throw OTHER_SHAPE.matcher(text).lookingAt()
                    ? ArrayValues.multidimensional()
                    : new SqlException(
                            SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + text + "\"");
        }
        return ArrayValues.of(elements);
    }

    private Datum parseElement(Matcher match) {
        String bare = match.group("bare");
        if ("null".equalsIgnoreCase(bare)) {
            return Datum.NULL;
        }
        return element.parse(
                ESCAPE.matcher(bare != null ? bare : match.group("quoted")).replaceAll("$1"));
    }

    @Override
    public String format(Datum value) {
        return ArrayValues.elements(value).stream()
                .map(item -> item.isNull() ? "NULL" : quoted(element.format(item)))
                .collect(Collectors.joining(separator().text, "{", "}"));
    }

    private Separator separator() {
        return elementOid == TypeKind.BOX.oid() ? SEMICOLON : COMMA;
    }

    private String quoted(String text) {
        return separator().needsQuotes.matcher(text).find()
                ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
                : text;
    }

    @Override
    public Datum receive(byte[] binary) {
        try {
            ByteBuffer in = ByteBuffer.wrap(binary);
            int count = receiveHeader(in);
            List<Datum> elements = new ArrayList<>();
            while (in.hasRemaining()) {
                elements.add(receiveElement(in));
            }
            if (elements.size() != count) {
                throw Errors.invalidBinary("an array");
            }
            return ArrayValues.of(elements);
        } catch (BufferUnderflowException _) {
            throw Errors.invalidBinary("an array");
        }
    }

    /** Reads the dimensions, a flag for NULLs, the elements' type and any bounds, and returns the length. */
    private int receiveHeader(ByteBuffer in) {
        int dimensions = in.getInt();
        if (dimensions < 0 || in.getInt() >>> 1 != 0) {
            throw Errors.invalidBinary("an array");
        }
        int given = in.getInt();
        if (given != elementOid
                && Integer.compareUnsigned(given, FIRST_UNSTABLE_OID) < 0
                && elementOid < FIRST_UNSTABLE_OID) {
            throw new SqlException(SqlState.DATATYPE_MISMATCH, "binary data has the wrong array element type");
        }
        int count = dimensions == 0 ? 0 : in.getInt();
        if (dimensions > 1 || (dimensions == 1 && in.getInt() != 1 && count > 0)) {
            throw ArrayValues.multidimensional();
        }
        return count;
    }

    private Datum receiveElement(ByteBuffer in) {
        int length = in.getInt();
        return length == NULL_LENGTH ? Datum.NULL : element.receive(Binary.counted(in, length, "an array"));
    }

    @Override
    public byte[] send(Datum value) {
        List<Datum> elements = ArrayValues.elements(value);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        writeInts(out, elements.isEmpty() ? 0 : 1, elements.contains(Datum.NULL) ? 1 : 0, elementOid);
        if (!elements.isEmpty()) {
            writeInts(out, elements.size(), 1);
        }
        for (Datum item : elements) {
            byte[] bytes = item.isNull() ? new byte[0] : element.send(item);
            writeInts(out, item.isNull() ? NULL_LENGTH : bytes.length);
            out.writeBytes(bytes);
        }
        return out.toByteArray();
    }

    private static void writeInts(ByteArrayOutputStream out, int... values) {
        for (int value : values) {
            out.writeBytes(Binary.integer(value, Integer.BYTES));
        }
    }

    @Override
    public void appendJson(Datum value, StringBuilder out) {
        String separator = "";
        out.append('[');
        for (Datum item : ArrayValues.elements(value)) {
            JsonText.append(element, item, out.append(separator));
            separator = ",";
        }
        out.append(']');
    }

    @Override
    public void appendSortKey(Datum value, ByteArrayList out) {
        for (Datum item : ArrayValues.elements(value)) {
            out.add((byte) (item.isNull() ? 2 : 1));
            if (!item.isNull()) {
                element.appendSortKey(item, out);
            }
        }
        out.add((byte) 0);
    }

    @Override
    public Datum fit(Datum value, boolean explicit) {
        return ArrayValues.map(value, item -> element.fit(item, explicit));
    }

    @Override
    public Datum key(Datum value) {
        return ArrayValues.map(value, element::key);
    }
}
