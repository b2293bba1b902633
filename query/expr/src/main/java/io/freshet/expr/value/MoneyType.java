package io.freshet.expr.value;

import io.freshet.expr.Datum;
import io.freshet.expr.TypeDetail;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code money}, in the currency of the database that it comes from. */
final class MoneyType implements PlainWordType {
    private final TypeDetail.Currency currency;
    private final Pattern spelling;

    MoneyType(TypeDetail.Currency currency) {
        this.currency = currency;
        String symbol = Pattern.quote(currency.positive().replace("#", "").strip());
        String digits = "(?:\\d|" + Pattern.quote(currency.separator()) + ")*+";
        this.spelling = Pattern.compile(
                "\\s*+(?:%1$s)?+\\s*+(?<sign>[-(+]?+)\\s*+(?:%1$s)?+\\s*+(?<whole>%2$s)(?:%3$s(?<fraction>%2$s))?+(?<rest>(?:[-+)\\s]|%1$s)*+)"
                        .formatted(symbol, digits, Pattern.quote(currency.point())));
    }

    @Override
    public Datum parse(String text) {
        if (currency.equals(TypeDetail.Currency.ANY)) {
            return amount(text, digitsOf(text), text.contains("-") || text.contains("("), false);
        }
        Matcher parts = spelling.matcher(text);
        if (!parts.matches()) {
            throw Errors.invalidSyntax("money", text);
        }
        int digits = currency.digits();
        String fraction = digitsOf(Objects.requireNonNullElse(parts.group("fraction"), "")) + "0".repeat(digits + 1);
        return amount(
                text,
                digitsOf(parts.group("whole")) + fraction.substring(0, digits),
                parts.group("sign").matches("[-(]") || parts.group("rest").contains("-"),
                fraction.charAt(digits) >= '5');
    }

    private static String digitsOf(String text) {
        StringBuilder digits = new StringBuilder();
        text.chars().filter(Ascii::isDigit).forEach(digits::appendCodePoint);
        return digits.toString();
    }

    private static Datum amount(String text, String digits, boolean negative, boolean roundsUp) {
        try {
            long below = Math.subtractExact(Long.parseLong("-0" + digits), roundsUp ? 1 : 0);
            return Datum.of(negative ? below : Math.negateExact(below));
        } catch (NumberFormatException | ArithmeticException _) {
            throw Errors.outOfRange("value \"" + text + "\" is out of range for type money");
        }
    }

    @Override
    public String format(Datum value) {
        StringBuilder number = new StringBuilder(
                Ascii.padded(value.word(), currency.digits() + 1).replace("-", ""));
        int point = number.length() - currency.digits();
        number.insert(point, currency.digits() > 0 ? currency.point() : "");
        for (int at = point - currency.grouping(); at > 0; at -= currency.grouping()) {
            number.insert(at, currency.separator());
        }
        return (value.word() < 0 ? currency.negative() : currency.positive()).replace("#", number);
    }

    @Override
    public Datum receive(byte[] binary) {
        return Datum.of(Binary.exactly(binary, Long.BYTES, "money").getLong());
    }

    @Override
    public byte[] send(Datum value) {
        return Binary.integer(value.word(), Long.BYTES);
    }
}
