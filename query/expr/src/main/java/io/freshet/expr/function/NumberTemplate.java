package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Effort;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.ValueType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A template of {@code to_char} for numbers, in the C locale. */
final class NumberTemplate {
    private static final Pattern TOKEN = Pattern.compile(
            "FM|MI|PL|PR|SG|RN|TH|EEEE|fm|mi|pl|pr|sg|rn|th|eeee|" + TimeTemplate.LITERAL, Pattern.DOTALL);
    private static final Set<String> SYMBOLS =
            Set.of("9", "0", ".", "D", ",", "G", "S", "MI", "PL", "SG", "PR", "FM", "L", "TH");
    private static final Set<String> UNSUPPORTED = Set.of("RN", "EEEE", "V", "B", "C");

    /** A symbol, in upper case, or else text to copy. */
    private record Token(String symbol, String text) {
        boolean isPlace() {
            return symbol.equals("9") || symbol.equals("0") || symbol.equals(".");
        }
    }

    private final List<Token> tokens = new ArrayList<>();
    private final Set<String> symbols = new HashSet<>();
    /** The places alone, such as {@code 990.99}. */
    private final String places;

    private final int wholePlaces;
    private final int fractionPlaces;
    private final boolean signFollows;

    NumberTemplate(String template) {
        TOKEN.matcher(template).results().forEach(match -> add(match.group()));
        places = tokens.stream().filter(Token::isPlace).map(Token::symbol).collect(Collectors.joining());
        wholePlaces = places.contains(".") ? places.indexOf('.') : places.length();
        fractionPlaces = Math.max(0, places.length() - wholePlaces - 1);
        long placesBeforeSign = tokens.stream()
                .takeWhile(t -> !t.symbol().equals("S"))
                .filter(Token::isPlace)
                .count();
        signFollows = symbols.contains("S") && placesBeforeSign >= wholePlaces;
        boolean signsClash = (symbols.contains("S") || symbols.contains("PR"))
                && Stream.of("S", "PR", "MI", "PL", "SG")
                                .filter(symbols::contains)
                                .count()
                        > 1;
        boolean hasTwoSigns =
                tokens.stream().filter(t -> t.symbol().equals("S")).count() > 1;
        if (signsClash || hasTwoSigns || places.lastIndexOf('.') > wholePlaces) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "a number's template has several points or signs");
        }
    }

    private void add(String text) {
        Effort.spend(TimeTemplate.STEPS_OF_A_PART);
        String symbol = Ascii.upper(text);
        if (UNSUPPORTED.contains(symbol)) {
            throw SqlException.unsupported(symbol + " in a number's template");
        }
        symbols.add(symbol);
        tokens.add(
                SYMBOLS.contains(symbol)
                        ? new Token(symbol.equals("D") ? "." : symbol, symbol.equals("TH") ? text : "")
                        : new Token("", TimeTemplate.unquote(text)));
    }

    /**
     * Reads a number that is written as the template says, but may leave out leading places and padding. PostgreSQL makes
     * something of any text by rules of its own, so other text is refused rather than read differently.
     */
    Datum read(String text) {
        NumberReading reading = new NumberReading(text, symbols, fractionPlaces);
        tokens.forEach(token -> reading.take(token.symbol(), token.text().length()));
        if (!inputPattern().matcher(text).matches() || !reading.fits(wholePlaces)) {
            throw text.chars().anyMatch(Ascii::isDigit)
                    ? SqlException.unsupported("to_number of text that doesn't fit its template")
                    : Errors.invalidSyntax("numeric", text);
        }
        return ValueType.of(SqlType.NUMERIC).parse(reading.number());
    }

    private Pattern inputPattern() {
        StringBuilder pattern = new StringBuilder();
        boolean started = false;
        for (Token token : tokens) {
            pattern.append(token.isPlace() && !started ? " ?-?" : "")
                    .append(
                            switch (token.symbol()) {
                                case "9", "0" -> "\\d?+";
                                case "." -> "(?:\\.|$)";
                                case ",", "G" -> ",?+";
                                case "S", "MI", "SG" -> "[-+]?+";
                                case "L" -> "[^0-9.,+-]";
                                case "FM" -> "";
                                case "" -> "(?:[^0-9.,+-]{" + token.text().length() + "}|$)";
                                default -> throw SqlException.unsupported(token.symbol() + " in a template for input");
                            });
            started |= token.isPlace();
        }
        return Pattern.compile(pattern.toString());
    }

    String format(BigDecimal value) {
        BigDecimal rounded = value.setScale(fractionPlaces, RoundingMode.HALF_UP);
        return write(rounded.abs(), rounded.signum() < 0);
    }

    /** A float fills no more places after the point than it has trustworthy digits. */
    String format(double value, int significantDigits) {
        BigDecimal exact = new BigDecimal(Math.abs(value));
        int whole = exact.setScale(0, RoundingMode.HALF_EVEN).precision();
        int scale = Math.clamp(significantDigits - whole, 0, fractionPlaces);
        return write(exact.setScale(scale, RoundingMode.HALF_EVEN), Double.doubleToLongBits(value) < 0);
    }

    private String write(BigDecimal magnitude, boolean negative) {
        boolean compact = symbols.contains("FM");
        String cells = cells(magnitude, compact);
        StringBuilder out = new StringBuilder();
        boolean started = false;
        int place = 0;
        for (Token token : tokens) {
            if (!token.isPlace()) {
                String text = token.symbol().equals("TH")
                        ? ordinal(token, cells, negative)
                        : decoration(token, negative, started);
                out.append(compact && text.equals(" ") && !token.symbol().matches("L?") ? "" : text);
                continue;
            }
            if (place < cells.length()) {
                char cell = cells.charAt(place);
                out.append(!started && cell != ' ' ? leadingSign(negative, compact) : "");
                started |= cell != ' ';
                out.append(cell == ' ' && compact ? "" : cell);
            } else if (!compact || !cells.contains(".") || token.symbol().equals("0")) {
                // PostgreSQL ends the text at a place that it has nothing for, so not even a sign follows.
                break;
            }
            out.append(++place == placesFor(magnitude) ? trailingSign(negative, compact) : "");
        }
        return out.toString();
    }

    /** A float may use fewer than the template has. */
    private int placesFor(BigDecimal magnitude) {
        return Math.min(places.length(), wholePlaces + 1 + magnitude.scale());
    }

    /** What goes in each place: a digit, the point, a blank, or # if the number is too large. */
    private String cells(BigDecimal magnitude, boolean compact) {
        String digits = magnitude.toPlainString();
        int missing = wholePlaces - (digits.contains(".") ? digits.indexOf('.') : digits.length());
        if (missing < 0) {
            return places.substring(0, placesFor(magnitude)).replaceAll("\\d", "#");
        }
        int firstZero = places.substring(0, wholePlaces).indexOf('0');
        int zeros = firstZero < 0 ? 0 : Math.max(0, missing - firstZero);
        StringBuilder cells = new StringBuilder(" ".repeat(missing - zeros) + "0".repeat(zeros) + digits);
        int kept = Math.max(wholePlaces, places.lastIndexOf('0'));
        while (compact && cells.length() - 1 > kept && cells.charAt(cells.length() - 1) == '0') {
            cells.setLength(cells.length() - 1);
        }
        if (firstZero < 0 && digits.startsWith("0.") && cells.length() > wholePlaces + 1) {
            cells.setCharAt(wholePlaces - 1, ' ');
        }
        return cells.toString();
    }

    /** Only a whole number that fits and isn't negative has a suffix. */
    private String ordinal(Token token, String cells, boolean negative) {
        if (negative || places.contains(".") || cells.contains("#") || cells.isBlank()) {
            return "";
        }
        return TimeFormatter.ordinal(
                token.text(),
                Long.parseLong(cells.substring(Math.max(0, cells.length() - 2)).strip()));
    }

    private static String decoration(Token token, boolean negative, boolean started) {
        return switch (token.symbol()) {
            case ",", "G" -> started ? "," : " ";
            case "MI" -> negative ? "-" : " ";
            case "PL" -> negative ? " " : "+";
            case "SG" -> negative ? "-" : "+";
            case "L" -> " ";
            default -> token.text();
        };
    }

    private String leadingSign(boolean negative, boolean compact) {
        if (signFollows || symbols.contains("MI") || symbols.contains("SG")) {
            return "";
        }
        if (negative) {
            return symbols.contains("PR") ? "<" : "-";
        }
        return symbols.contains("S") ? "+" : compact ? "" : " ";
    }

    private String trailingSign(boolean negative, boolean compact) {
        if (symbols.contains("PR")) {
            return negative ? ">" : compact ? "" : " ";
        }
        return signFollows ? (negative ? "-" : "+") : "";
    }
}
