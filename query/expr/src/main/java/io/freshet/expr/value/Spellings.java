package io.freshet.expr.value;

import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The spellings that PostgreSQL has from the C library, for {@code oid}, the floats and {@code cidr}. Plans from before cluster version
 * 6 judge them otherwise, so the types' own parsers must too. From that version on, a text is respelled before one of those gets it.
 */
public final class Spellings {
    public static final int SINCE = 6;

    private static final Pattern UNSIGNED = Pattern.compile("[+-]?+(\\d++|0[xX]\\p{XDigit}++)");
    private static final Pattern HEX_FLOAT =
            Pattern.compile("[+-]?+0[xX](\\p{XDigit}++\\.?+\\p{XDigit}*+|\\.\\p{XDigit}++)([pP][+-]?+\\d++)?+");
    private static final Pattern NAN = Pattern.compile("[+-]?+nan(\\(\\w*+\\))?+", Pattern.CASE_INSENSITIVE);
    private static final Pattern HEX_NETWORK = Pattern.compile("0[xX](\\p{XDigit}{1,8})((?:/\\d++)?+)");
    private static final ValueType TEXTS = ValueType.of(SqlType.TEXT.array());

    private Spellings() {}

    /** Whether texts of this type are respelled. */
    public static boolean matterTo(SqlType type) {
        return switch (type.scalar().kind()) {
            case OID, FLOAT4, FLOAT8, CIDR -> true;
            default -> false;
        };
    }

    /** Reads a client's text, given the type's forms. */
    public static Datum read(SqlType type, ValueType forms, byte[] utf8, int offset, int length) {
        return matterTo(type)
                ? forms.parse(respell(Utf8.decode(utf8, offset, length), type))
                : forms.parse(utf8, offset, length);
    }

    /** A text that the type's parser reads as PostgreSQL reads this one. */
    public static String respell(String text, SqlType type) {
        if (!matterTo(type) || isPlain(text)) {
            return text;
        }
        if (type.isArray()) {
            return TEXTS.format(ArrayValues.map(TEXTS.parse(text), element -> respell(element, type.scalar())));
        }
        return switch (type.kind()) {
            case OID -> unsigned(text);
            case CIDR -> network(text);
            default -> floating(text, type.kind());
        };
    }

    /** The same for a text that may be NULL. */
    public static Datum respell(Datum text, SqlType type) {
        return text.isNull() || !matterTo(type) ? text : Datum.of(respell(text.text(), type));
    }

    private static boolean isPlain(String text) {
        for (int i = 0; i < text.length(); i++) {
            if ("xXoObBnN_".indexOf(text.charAt(i)) >= 0) {
                return false;
            }
        }
        return true;
    }

    private static String unsigned(String text) {
        if (!UNSIGNED.matcher(Ascii.trim(text)).matches()) {
            throw Errors.invalidSyntax(TypeKind.OID.sqlName(), text);
        }
        return text;
    }

    private static String floating(String text, TypeKind kind) {
        String number = Ascii.trim(text);
        Matcher hex = HEX_FLOAT.matcher(number);
        if (!hex.matches()) {
            return NAN.matcher(number).matches() ? "NaN" : text;
        }
        String whole = hex.group(2) == null ? number + "p0" : number;
        double value = kind == TypeKind.FLOAT4 ? Float.parseFloat(whole) : Double.parseDouble(whole);
        if (Double.isInfinite(value) || (value == 0 && !hex.group(1).matches("[0.]++"))) {
            throw Errors.outOfRange("\"" + text + "\" is out of range for type " + kind.sqlName());
        }
        return Double.toString(value);
    }

    private static String network(String text) {
        Matcher hex = HEX_NETWORK.matcher(text);
        if (!hex.matches()) {
            return text;
        }
        String digits = hex.group(1);
        byte[] octets = HexFormat.of().parseHex(digits + "0".repeat(digits.length() % 2));
        return IntStream.range(0, octets.length)
                .mapToObj(i -> Integer.toString(Byte.toUnsignedInt(octets[i])))
                .collect(Collectors.joining(".", "", hex.group(2)));
    }
}
