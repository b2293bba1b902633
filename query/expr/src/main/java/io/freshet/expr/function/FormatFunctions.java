package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Numerics;
import io.freshet.expr.value.Times;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code format}, quoting, {@code to_char} and its inverses. */
final class FormatFunctions {
    private static final Pattern SPECIFIER =
            Pattern.compile("%(?:%|(?:(\\d{1,9})\\$)?(-*)(\\d{0,9})(.?))", Pattern.DOTALL);

    private static final int KEPT_TEMPLATE_CHARACTERS = 1024;
    private static final long BYTES_OF_A_PART = 128;

    private FormatFunctions() {}

    static void define(Library library) {
        library.takingNulls("format(text) text", FormatFunctions::format);
        library.takingNulls("format(text, any...) text", FormatFunctions::format);
        for (String type : List.of("text", "anyelement")) {
            library.strict(
                    "quote_literal(" + type + ") text",
                    a -> Datum.of(literal(Conversions.toText(a, 0).text())));
            library.takingNulls(
                    "quote_nullable(" + type + ") text",
                    a -> Datum.of(
                            a.isNull(0)
                                    ? "NULL"
                                    : literal(Conversions.toText(a, 0).text())));
        }
        library.strict(
                "to_char(#, text) text",
                List.of("int4", "int8", "numeric", "float4", "float8"),
                FormatFunctions::number);
        library.strict("to_char(#, text) text", TimeOperators.TIMESTAMPS, a -> {
            boolean zoned = a.type(0).kind() == TypeKind.TIMESTAMPTZ;
            return Times.isFinite(a.word(0))
                    ? orNull(TimeFormatter.format(
                            a.word(0),
                            zoned ? a.zone() : null,
                            zoned ? a.type(0).zone() : null,
                            template(a)))
                    : Datum.NULL;
        });
        library.strict(
                "to_char(interval, text) text",
                a -> a.interval(0).isFinite() ? orNull(TimeFormatter.format(a.interval(0), template(a))) : Datum.NULL);
        library.strict("pg_size_pretty(#) text", List.of("int8", "numeric"), FormatFunctions::size);
        library.strict(
                "to_number(text, text) numeric",
                a -> a.text(1).isEmpty()
                        ? Datum.NULL
                        : template(a, NumberTemplate::new).read(a.text(0)));
        library.strict(
                "to_date(text, text) date",
                a -> Datum.of(
                        TimeScanner.scan(a.text(0), template(a), a.zoneName()).date()));
        library.strict(
                "to_timestamp(text, text) timestamptz",
                a -> Datum.of(
                        TimeScanner.scan(a.text(0), template(a), a.zoneName()).timestamp(a.zone())));
    }

    private static List<TimeTemplate.Part> template(Arguments a) {
        return template(a, TimeTemplate::parse);
    }

    /** Each character of a template may become an object, so a long one is counted, and is not kept. */
    private static <T> T template(Arguments a, Function<String, T> parser) {
        String text = a.text(1);
        if (text.length() <= KEPT_TEMPLATE_CHARACTERS) {
            return a.remembered(text, parser);
        }
        Allowance.require(BYTES_OF_A_PART * text.length());
        return parser.apply(text);
    }

    private static Datum orNull(@Nullable String text) {
        return text == null ? Datum.NULL : Datum.of(text);
    }

    private static Datum number(Arguments a) {
        TypeKind kind = a.type(0).kind();
        NumberTemplate template = template(a, NumberTemplate::new);
        if (kind.isInteger()) {
            return Datum.of(template.format(BigDecimal.valueOf(a.word(0))));
        }
        if (kind.isFloat() ? !Double.isFinite(a.real(0)) : !Numerics.isFinite(a.get(0))) {
            throw SqlException.unsupported("to_char of NaN or infinity");
        }
        return Datum.of(
                kind.isFloat()
                        ? template.format(a.real(0), kind == TypeKind.FLOAT4 ? 6 : 15)
                        : template.format(Numerics.decimal(a.get(0))));
    }

    private static Datum format(Arguments a) {
        if (a.isNull(0)) {
            return Datum.NULL;
        }
        Matcher specifier = SPECIFIER.matcher(a.text(0));
        StringBuilder out = new StringBuilder();
        int argument = 0;
        while (specifier.find()) {
            specifier.appendReplacement(out, "");
            if (specifier.group().equals("%%")) {
                out.append('%');
                continue;
            }
            argument = specifier.group(1) == null ? argument + 1 : Integer.parseInt(specifier.group(1));
            String text = formatArgument(a, argument, specifier.group(4));
            int width = Integer.parseInt("0" + specifier.group(3));
            Errors.checkGrowth(out.length(), (long) out.length() + width + text.length());
            String padding = " ".repeat(Math.max(0, width - text.codePointCount(0, text.length())));
            out.append(specifier.group(2).isEmpty() ? padding + text : text + padding);
        }
        return Datum.of(specifier.appendTail(out).toString());
    }

    private static String formatArgument(Arguments a, int index, String style) {
        if (index < 1 || index >= a.count()) {
            throw Errors.invalidParameter("too few arguments for format()");
        }
        return switch (style) {
            case "s" -> a.isNull(index) ? "" : a.formatted(index);
            case "L" -> a.isNull(index) ? "NULL" : literal(a.formatted(index));
            case "I" -> identifier(a, index);
            case "*" -> throw SqlException.unsupported("%* in format()");
            default -> throw Errors.invalidParameter("unrecognized format() type specifier \"" + style + "\"");
        };
    }

    /** In the largest unit of which there are at least 10, with half a unit rounded up. */
    private static Datum size(Arguments a) {
        if (a.type(0).kind() == TypeKind.NUMERIC && !Numerics.isFinite(a.get(0))) {
            return Datum.of(a.formatted(0) + " PB");
        }
        BigDecimal size = new BigDecimal(a.formatted(0));
        if (size.abs().compareTo(BigDecimal.valueOf(10 * 1024)) < 0) {
            return Datum.of(a.formatted(0) + " bytes");
        }
        Iterator<String> units = List.of("kB", "MB", "GB", "TB", "PB").iterator();
        String unit = units.next();
        BigInteger halves = size.toBigInteger().abs().shiftRight(9);
        while (units.hasNext() && halves.compareTo(BigInteger.valueOf(20 * 1024 - 1)) >= 0) {
            halves = halves.shiftRight(10);
            unit = units.next();
        }
        return Datum.of(
                (size.signum() < 0 ? "-" : "") + halves.add(BigInteger.ONE).shiftRight(1) + " " + unit);
    }

    private static String identifier(Arguments a, int index) {
        if (a.isNull(index)) {
            throw new SqlException(
                    SqlState.NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
        }
        return Identifiers.quote(a.formatted(index));
    }

    private static String literal(String text) {
        Errors.checkValueSize(2L * text.length());
        return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
    }
}
