package io.freshet.gateway.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.copy.CopyOptions.Format;
import io.freshet.gateway.copy.CopyOptions.Header;
import io.freshet.sql.ast.CopyOption;
import java.nio.charset.Charset;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks a COPY's options by PostgreSQL's rules. */
public final class CopyOptionsParser {
    private final Map<String, List<String>> unread = new LinkedHashMap<>();
    private final List<String> columns;
    private final boolean input;
    private final Format format;

    private CopyOptionsParser(List<CopyOption> options, List<String> columns, boolean input) {
        for (CopyOption option : options) {
            if (unread.put(option.name(), option.values()) != null) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options: " + option.name());
            }
        }
        this.columns = columns;
        this.input = input;
        this.format = format();
    }

    /** The options of a COPY FROM of these columns. */
    public static CopyOptions forInput(List<CopyOption> options, List<String> columns) {
        return new CopyOptionsParser(options, columns, true).parse();
    }

    /** The options of a COPY TO. */
    public static CopyOptions forOutput(List<CopyOption> options, List<String> columns) {
        return new CopyOptionsParser(options, columns, false).parse();
    }

    private CopyOptions parse() {
        checkApplicable();
        boolean csv = format == Format.CSV;
        byte quote = character("quote", (byte) '"');
        String defaultText = text("default");
        String nullText = text("null");
        CopyOptions options = new CopyOptions(
                format,
                header(),
                character("delimiter", (byte) (csv ? ',' : '\t')),
                quote,
                character("escape", quote),
                (nullText != null ? nullText : csv ? "" : "\\N").getBytes(UTF_8),
                defaultText == null ? null : defaultText.getBytes(UTF_8),
                columnSet("force_quote"),
                columnSet("force_null"),
                columnSet("force_not_null"),
                encoding());
        checkRest();
        checkDelimiter(options);
        checkMarker("NULL", options.nullText(), options);
        if (defaultText != null) {
            checkMarker("DEFAULT", defaultText.getBytes(UTF_8), options);
            if (defaultText.equals(new String(options.nullText(), UTF_8))) {
                throw unsupported("NULL specification and DEFAULT specification cannot be the same");
            }
        }
        return options;
    }

    private void checkApplicable() {
        for (String name : unread.keySet()) {
            String shown = name.toUpperCase(Locale.ROOT);
            if (format == Format.BINARY
                    && List.of("delimiter", "null", "default").contains(name)) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "cannot specify " + shown + " in BINARY mode");
            }
            if (format != Format.CSV
                    && List.of("quote", "escape", "force_quote", "force_null", "force_not_null")
                            .contains(name)) {
                throw unsupported("COPY " + shown + " requires CSV mode");
            }
            if (input
                    ? name.equals("force_quote")
                    : List.of("force_null", "force_not_null", "default").contains(name)) {
                throw unsupported("COPY " + shown + " cannot be used with COPY " + (input ? "FROM" : "TO"));
            }
        }
    }

    private void checkRest() {
        unread.remove("freeze");
        String onError = text("on_error");
        if (onError != null && !onError.equalsIgnoreCase("stop")) {
            throw SqlException.unsupported("COPY ON_ERROR " + onError);
        }
        if (!unread.isEmpty()) {
            String name = unread.keySet().iterator().next();
            throw new SqlException(SqlState.SYNTAX_ERROR, "option \"" + name + "\" not recognized");
        }
    }

    private void checkDelimiter(CopyOptions options) {
        char delimiter = (char) options.delimiter();
        if (delimiter == '\n' || delimiter == '\r') {
            throw invalid("COPY delimiter cannot be newline or carriage return");
        }
        if (format == Format.TEXT && "\\.abcdefghijklmnopqrstuvwxyz0123456789".indexOf(delimiter) >= 0) {
            throw invalid("COPY delimiter cannot be \"" + delimiter + "\"");
        }
        if (format == Format.CSV && options.delimiter() == options.quote()) {
            throw invalid("COPY delimiter and quote must be different");
        }
    }

    private void checkMarker(String option, byte[] marker, CopyOptions options) {
        for (byte b : marker) {
            if (b == '\n' || b == '\r') {
                throw invalid("COPY " + option + " representation cannot use newline or carriage return");
            }
            if (b == options.delimiter() || (format == Format.CSV && b == options.quote())) {
                throw invalid("\"" + (char) b + "\" must not appear in the " + option + " specification");
            }
        }
    }

    private Format format() {
        String name = text("format");
        return switch (name == null ? "text" : name.toLowerCase(Locale.ROOT)) {
            case "text" -> Format.TEXT;
            case "csv" -> Format.CSV;
            case "binary" -> Format.BINARY;
            default -> throw invalid("COPY format \"" + name + "\" not recognized");
        };
    }

    private Header header() {
        List<String> value = unread.remove("header");
        String word = value == null ? "false" : value.isEmpty() ? "true" : value.getFirst();
        Header header = switch (word.toLowerCase(Locale.ROOT)) {
            case "false", "off", "0" -> Header.NONE;
            case "true", "on", "1" -> Header.PRESENT;
            case "match" -> Header.MATCH;
            default -> throw new SqlException(SqlState.SYNTAX_ERROR, "header requires a Boolean value or \"match\"");
        };
        if (header != Header.NONE && format == Format.BINARY) {
            throw unsupported("cannot specify HEADER in BINARY mode");
        }
        if (header == Header.MATCH && !input) {
            throw unsupported("cannot use \"match\" with HEADER in COPY TO");
        }
        return header;
    }

    private Charset encoding() {
        String name = text("encoding");
        String plain = name == null ? "UTF8" : name.toUpperCase(Locale.ROOT).replaceAll("[^A-Z0-9]", "");
        if (plain.equals("UTF8") || plain.equals("UNICODE") || plain.equals("SQLASCII")) {
            return UTF_8;
        }
        if (input && format != Format.BINARY && plain.matches("LATIN[129]|ISO8859(1|2|15)|WIN(DOWS)?125[0-7]")) {
            return Charset.forName(plain.replaceFirst("WIN(DOWS)?", "windows-").replace("ISO8859", "ISO-8859-"));
        }
        throw SqlException.unsupported("this COPY in encoding \"" + name + "\"");
    }

    private BitSet columnSet(String option) {
        BitSet set = new BitSet();
        List<String> names = unread.remove(option);
        if (List.of("*").equals(names)) {
            set.set(0, columns.size());
        } else if (names != null) {
            for (String name : names) {
                if (!columns.contains(name)) {
                    throw new SqlException(
                            SqlState.INVALID_COLUMN_REFERENCE,
                            option.toUpperCase(Locale.ROOT) + " column \"" + name + "\" not referenced by COPY");
                }
                set.set(columns.indexOf(name));
            }
        }
        return set;
    }

    private byte character(String option, byte otherwise) {
        String value = text(option);
        if (value == null) {
            return otherwise;
        }
        if (value.getBytes(UTF_8).length != 1) {
            throw unsupported("COPY " + option + " must be a single one-byte character");
        }
        return (byte) value.charAt(0);
    }

    private @Nullable String text(String option) {
        List<String> value = unread.remove(option);
        if (value != null && value.size() != 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, option + " requires a parameter");
        }
        return value == null ? null : value.getFirst();
    }

    private static SqlException invalid(String message) {
        return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
    }

    private static SqlException unsupported(String message) {
        return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, message);
    }
}
