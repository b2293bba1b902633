package io.freshet.mysql.table;

import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import com.github.shyiko.mysql.binlog.event.deserialization.json.JsonBinary;
import com.github.shyiko.mysql.binlog.event.deserialization.json.JsonStringFormatter;
import io.freshet.connect.api.Edits;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Base64;
import java.util.Locale;

/** Writes a logged JSON document with the values that a query gives, where the library's own spelling would be another {@code jsonb}. */
final class JsonText extends JsonStringFormatter {
    /** MySQL writes a whole number of more digits with an exponent, and one of fewer with ".0". */
    private static final int MOST_PLAIN_DIGITS = 15;

    private static final Base64.Encoder LINES = Base64.getMimeEncoder(76, new byte[] {'\n'});

    /** A control character with no short escape is written with four digits. */
    private static final int ESCAPE_BYTES = 6;

    /** The least that its strings come to. */
    private long stringBytes;

    static String of(byte[] stored) throws Unheld {
        // A NOT NULL column that was given no value.
        if (stored.length == 0) {
            return "null";
        }
        JsonText text = new JsonText();
        try {
            JsonBinary.parse(stored, text);
        } catch (IOException e) {
            throw new Unheld("is no JSON that Freshet can read", new byte[0]);
        }
        if (text.isTooLong()) {
            throw Unheld.tooBig(new byte[0]);
        }
        return text.getString();
    }

    @Override
    public void value(String value) {
        super.value(counted(value));
    }

    @Override
    public void name(String name) {
        super.name(counted(name));
    }

    @Override
    public void value(double value) {
        BigDecimal shortest = BigDecimal.valueOf(value).stripTrailingZeros();
        // Java gives two digits where one would do.
        BigDecimal one = shortest.round(new MathContext(1));
        shortest = one.doubleValue() == value ? one : shortest;
        boolean whole = shortest.scale() <= 0 && shortest.precision() - shortest.scale() <= MOST_PLAIN_DIGITS;
        value(whole ? shortest.setScale(1) : shortest);
    }

    @Override
    public void valueDate(int year, int month, int day) {
        value(String.format(Locale.ROOT, "%04d-%02d-%02d", year, month, day));
    }

    @Override
    public void valueDatetime(int year, int month, int day, int hour, int minute, int second, int micros) {
        value(String.format(
                Locale.ROOT, "%04d-%02d-%02d %02d:%02d:%02d.%06d", year, month, day, hour, minute, second, micros));
    }

    @Override
    public void valueTime(boolean negative, int hour, int minute, int second, int micros) {
        value(String.format(Locale.ROOT, "%s%02d:%02d:%02d.%06d", negative ? "-" : "", hour, minute, second, micros));
    }

    @Override
    public void valueOpaque(ColumnType type, byte[] value) {
        value("base64:type" + type.getCode() + ":" + LINES.encodeToString(value));
    }

    /** Once the text is too long to be kept, no more of its strings are. */
    private String counted(String string) {
        stringBytes += string.chars()
                .mapToLong(one -> one < ' ' && "\b\t\n\f\r".indexOf(one) < 0 ? ESCAPE_BYTES : 1)
                .sum();
        return isTooLong() ? "" : string;
    }

    private boolean isTooLong() {
        return stringBytes > Edits.MOST_ROW_BYTES;
    }
}
